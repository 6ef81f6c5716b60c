# WK37: A gateway's reading can end early with no gap

State: open

Found by: a reader of the promises. It was then shown with servers in memory.

**How it showed.** One server missed some frames, a second lost its disk, and the third is silent. A client's history lacks those frames, and nothing says so. `export` and `verify` do exit with 1.

**Cause.** A gateway does not keep its clients waiting for a silent server. [N62](N62-a-tombstone-on-a-silent-server.md) has the same cause.

**Fix.** None yet. A new gateway was made to refuse pages of which no server is sure. That ended N62's leak from the archive. But after a power cut with one dead server, a resuming client then got nothing, not even live sound, so it was undone.
The live API must first be able to tell a client that part of its history is unsure, and go on.

**Cost.** None.

**Test.** `tests/archive/test_unsure_readings.py::test_a_gateway_does_not_end_a_reading_whose_last_frames_only_a_silent_server_has`,
`tests/archive/test_unsure_readings.py::test_a_new_gateway_reads_no_sound_that_only_a_silent_server_knows_to_be_deleted`
