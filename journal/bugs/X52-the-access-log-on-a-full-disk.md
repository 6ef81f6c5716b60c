# X52: The access log lacks what was done while the disk was full

State: open

**How it showed.** A change that was allowed while the log could not be written has no line, even once there is room. The next line is joined to
the part of one that the disk had taken, so neither can be read. That breaks P72.

**Cause.** `AccessLog.write` gives a line that it cannot write to standard error, and forgets it.

**Fix.** Left to try: keep such lines in memory, and write them, from the start of a line, once there is room.

**Test.** `tests/proxy/test_lasting_access.py::test_a_change_that_was_made_while_the_disk_was_full_gets_its_line_in_the_access_log`, an expected failure.

**Cost.** None.
