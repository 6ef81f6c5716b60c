# O208: A backup switched the microphones on after a confirmed close

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 98149 a proxy restarted out of its gateway's reach, a meeting was unmuted, and the folder was backed up. The meeting was closed, and that backup restored. The room listened again, and a client could read 48 frames of that.

**Cause.** The backup had the open blind span of the earlier start. The unmute was dated after that span began, so it passed for an order that was given since the restore, and outbid the close.

**Fix.** An order that was in the folder when it was last read never outbids a later one. The room is stopped, as with any old folder.

**Test.** `tests/proxy/test_old_folders.py::test_a_backup_of_an_unmute_that_no_gateway_had_answered_does_not_undo_the_close`.

**Cost.** None.
