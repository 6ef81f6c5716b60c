# E15: A full `TMPDIR` ended `micmesh separate` with a bus error

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** It died of SIGBUS, and left the decoded recordings behind.

**Cause.** It mapped a sparse file, whose holes the disk could not fill.

**Fix.** The zeros are written first, and a full disk is one line and exit 2.

**Test.** `tests/offline/test_separate.py::test_a_scratch_disk_that_fills_up_gets_a_message_and_no_bus_error`

**Cost.** Each talker's scratch file is written once more. Not measured.
