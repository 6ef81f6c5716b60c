# KN10, WK34: An erased talker stayed on the disks while one server stayed dead

State: fixed

Found by: the independent check of the promises

**How it showed.** 336 to 2,330 frames stayed, withheld, in three runs.

**Cause.** The search gave up if a silent server might have more, since it takes whatever it lacks for speech.

**Fix.** It then destroys the moments in which their frames show them to speak, and no more. What is left: their streams' other frames stay, and the
meeting's past stays withheld, until that server is back or replaced.

**Test.** `tests/proxy/test_named_streams.py`.
