# H12: A long export ran out of open files

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** An export of over 1,000 streams ended in a `LibsndfileError`.

**Cause.** It kept one FLAC file open for each stream.

**Fix.** Each stream is first written as plain samples, to a file that is open only for a moment. The FLAC files are then made one at a time.

**Test.** `tests/archive/test_export_files.py::test_a_meeting_of_more_streams_than_a_process_may_open_files_can_be_exported`

**Cost.** While it runs, an export needs up to 115 MB more disk for each hour of a stream that is not silent. Its speed was not measured.
