# Q3: A backup switched the microphones on after a confirmed close

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, a meeting was opened while the gateway did not answer, and the folder was backed up.
Restoring that after the close made the room listen again, though gateway and archive both knew of the close.

**Cause.** Putting the guessed times right gave the folder's order a new revision, which outbid the close. And its guessed time
was taken to show that someone had unmuted the room since the restore.

**Fix.** An order to listen that is still the folder's keeps its revision, and is overtaken by any later order.

**Test.** `tests/proxy/test_old_folders.py::test_a_backup_of_a_meeting_that_opened_at_a_guessed_time_does_not_undo_its_close`

**Cost.** None.
