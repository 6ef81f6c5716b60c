# UP7: A long name in `--rooms-file` ended every process that read it

State: fixed

Found by: a tester of upgrades, backups and upkeep, with real processes.

**How it showed.** A name of 300 letters was added. All three servers and the proxy exited.

**Cause.** Files are named after a room, and the name had no limit.

**Fix.** A line whose name no file can have is a wrong line. A mover's failure to list its room's files no longer ends its server.

**Cost.** None.

**Test.** `tests/archive/test_store_identity.py::test_a_name_that_no_file_can_have_changes_no_room`
