# GA6: A backup that runs across a close restores the meeting without its sound, and nothing says so

State: fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** A backup copied a room's days, and some seconds later its `orders`, which is the order of their names. A meeting closed in between.
Restored, it was closed, in no doubt, and had no sound. `scrub` and `verify` exited with 0.

**Cause.** Since [TP2](TP2-a-restored-meeting-is-called-whole.md) a mover writes sound before orders. That holds in a snapshot, but not in a copy that is made file by file.

**Fix.** A closed meeting's copy in the store names the objects of its sound, with their counts. A mover that reads it enters those that the store lacks in its catalogue, so they are lost objects like any other.

**Cost.** A listing of the meeting's days at each reading of a copy. **Format:** the copy has a fourth field, and one without it still opens.

**Test.** `tests/archive/test_absent_sound.py::test_a_backup_that_has_a_closed_meeting_and_not_its_sound_is_not_called_sound`
