# QC3: A room that was added to `--rooms-file` never got the archive

State: fixed

Found by: a tester of the core.

**How it showed.** A line was added to the file of running servers. That room's gateway had `archive_down` for as long as it was watched, and no node could be approved. Any second edit mended it.

**Cause.** nats-server 2.15.1 serves an account's imports only from the reload after the one that adds it. The test of this passed because its edit also removed a room, which brings a second reload.

**Fix.** The supervisor reloads twice for each change, a second apart, and twice again after a reload that was refused.

**Test.** `tests/archive/test_added_rooms.py::test_a_room_that_is_only_added_gets_the_archive`.
