# Q16: A meeting that is open in a restored folder can expire late

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 40802 of [the stories](../life.md). A meeting's hours and retention had been over for a year, and it was still on the disks after a restore.

**Cause.** It closes by itself at the restore if the register lacks its close, and its retention was counted from then. The test shows that; the story was not traced.

**Fix.** A meeting that is closed over five minutes after its hours is dated by their end. So it is withheld and in doubt, and goes when the proxy has run for its retention, or a person says so.
If the room's clock is ahead of the proxy's, the dates count from the restore.

**Test.** `tests/proxy/test_old_folders.py::test_a_restored_meeting_whose_hours_and_retention_are_long_over_expires`.

**Cost.** None.
