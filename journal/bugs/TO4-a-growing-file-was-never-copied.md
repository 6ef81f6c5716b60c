# TO4: A quiet meeting's sound was not copied to the store

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** After 13 minutes of sparse speech, no store had any of it.

**Cause.** A file of NATS was copied five minutes after its last write, so never while it grew.

**Fix.** A file is also copied for every five minutes that it has been growing.

**Cost.** In a quiet meeting, the newest object is written twice.

**Test.** `tests/archive/test_store_settings.py::test_a_file_that_keeps_growing_is_copied_all_the_same`
