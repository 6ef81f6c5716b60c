# X52: The access log lacks what was done while the disk was full

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** A change that was allowed while the log could not be written has no line, even once there is room. The next line is joined to
the part of one that the disk had taken, so neither can be read. That breaks P72.

**Cause.** `AccessLog.write` gives a line that it cannot write to standard error, and forgets it.

**Fix.** Such lines wait in memory, up to 100,000, and are written once there is room. A torn line is ended first. Standard error has them too, in case the proxy ends meanwhile.

**Test.** `tests/proxy/test_lasting_access.py::test_a_change_that_was_made_while_the_disk_was_full_gets_its_line_in_the_access_log`.

**Cost.** Memory while the disk is full.
