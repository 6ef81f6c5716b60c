# FA1: A restored backup switched the microphones on

State: fixed

Found by: a tester of [UP9's fix](UP9-the-backup-had-no-orders.md), which caused it, with real processes.

**How it showed.** The store was backed up during a meeting, which was then closed. After a restore of the whole venue, the meeting was open again, and about 900 frames were recorded.

**Cause.** The backup had the order to listen, and not its stop.

**Fix.** The store has no copy of a meeting while it is open. Adding a stop at the restore was rejected: a mover cannot tell a restored venue from one wiped server in a live meeting.

**Cost.** A meeting that was open at the backup comes back in doubt, with no title or retention, as every meeting did before UP9's fix.

**Test.** `tests/archive/test_order_copies.py::test_no_backup_has_an_order_by_which_the_room_would_listen`
