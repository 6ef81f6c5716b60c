# U60: An upgrade asked a mover too soon

State: fixed

Found by: `tests/stored/test_other_folders.py`, on a busy machine.

**How it showed.** `micmesh upgrade` converted every room, and then ended with "the mover does not answer; run this again". Nothing was lost. With one room on three busy cores, it happened in 2 of 8 runs.

**Cause.** A mover hangs up on a room of an old format, and dials again four times a second. The upgrade asked it once, straight after the conversion.

**Fix.** The upgrade asks a silent mover again, for up to 10 s. A mover that reports a problem still ends it at once.

**Test.** `tests/stored/test_late_movers.py::test_a_mover_that_has_yet_to_connect_is_waited_for`.

**Cost.** A mover that is dead is named 10 s later.
