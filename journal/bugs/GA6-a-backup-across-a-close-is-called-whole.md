# GA6: A backup that runs across a close restores the meeting without its sound, and nothing says so

State: open

Found by: a tester of the archive's fixes, on real processes

**How it showed.** A backup copied a room's days, and some seconds later its `orders`, which is the order of their names. A meeting closed in between.
Restored, it was closed, in no doubt, and had no sound. `scrub` and `verify` exited with 0.

**Cause.** Since [TP2](TP2-a-restored-meeting-is-called-whole.md) a mover writes sound before orders. That holds in a snapshot, but not in a copy that is made file by file.

**The fix to try.** Let the copy of a closed meeting name the counts of its objects, and put those into a new server's catalogues.

**Test.** `tests/archive/test_absent_sound.py::test_a_backup_that_has_a_closed_meeting_and_not_its_sound_is_not_called_sound`
