# N422: One paused transcript held up all the others

State: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** 150 s after a transcript's process was paused, neither it nor another meeting's had a line, and the log said nothing.

**Cause.** Transcripts are made one at a time, and nothing watched their process. Nor did anything watch that of a clip, an export or an erasure's search.

**Fix.** Each of those is killed and logged if it uses no processor for a minute. The request is refused with a reason, and the next one begins afresh.

**Test.** `tests/proxy/test_children.py::test_a_reading_of_the_archive_whose_process_hangs_fails_and_so_holds_up_no_other`.

**Cost.** It needs Linux. A plug-in recogniser that waits over a minute for another machine is killed. One that spins for ever looks like one that works, and is not.
