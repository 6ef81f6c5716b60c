# N444: The export of an open meeting read on into the next one

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** An export was asked for 9 s before a meeting closed, and the next was opened. Its transcript had that one's words, and its provenance 636 of its frames.

**Cause.** Only the audio was cut at what the archive held when the export began. The reading itself had no end while the meeting's file said that it was open.

**Fix.** The reading of an open meeting ends there too.

**Test.** `tests/archive/test_honest_commands.py::test_an_export_of_an_open_meeting_has_nothing_of_the_next_one`.

**Cost.** None.
