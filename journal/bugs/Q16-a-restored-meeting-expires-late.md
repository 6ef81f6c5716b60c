# Q16: A meeting that is open in a restored folder can expire late

State: open

**How it showed.** Seed 40802 of [the stories](../life.md). A meeting's hours and retention had been over for a year, and it was still on the disks after a restore.

**Cause.** Most likely that it closes by itself at the restore if the register lacks its close, and its retention is counted from then. The test shows that; the story was not traced.

**Fix.** None was tried. Its age could be counted from the end of its hours, and withheld until that is sure.

**Test.** `tests/proxy/test_old_folders.py::test_a_restored_meeting_whose_hours_and_retention_are_long_over_expires`, which is expected to fail.

**Cost.** None so far.
