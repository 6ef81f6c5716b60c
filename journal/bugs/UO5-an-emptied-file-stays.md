# UO5: A second deletion left its sound in NATS's files for two minutes

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** With no fault, a meeting's deletion got 200, and all of its 238 frames could still be decoded from a file on each server. That outlasted a restart.

**Cause.** NATS keeps an emptied file that has tombstones for older ones, until its next periodic compaction. The mover assumed that the file went.

**Fix.** No sweep ends while an emptied file still has a message. So that this need not take two minutes, a file is padded to over 2 MB as it is closed, and its last two messages are overwritten, which has NATS compact it at once. A first try removed those two in order, and did nothing: only a removal out of order compacts.

**Cost.** Up to 10 MB more are written for each file that is emptied.

**Test.** `tests/archive/test_real_stores.py::test_a_second_deletion_leaves_no_byte_in_a_file_that_has_the_tombstones_of_the_first`
