# N65: Sound that was withheld and released stayed a gap in the gateway's memory

State: fixed

Found by: a tester of the recent fixes to deletion, with real processes.

**How it showed.** The proxy's date was a month ahead for 4 s. From then on, history called the meeting's last 66 frames deleted, until the gateway restarted. The archive had them.

**Cause.** Withholding overwrote the frames in memory, and releasing did not put them back.

**Fix.** The gateway sets withheld frames aside until they are released, deleted, or too old for its memory.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_frames_that_were_withheld_and_are_released_are_served_from_memory_again`

**Cost.** Withheld frames stay in the gateway's memory, unserved, until it learns of their tombstone.
