# J12: A phone that reconnected dropped lines

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** It lost 9 of 260 lines, from the screen and from **Save**.

**Cause.** It dropped every line that began after the earliest of those sent again, but those are the last 200 to finish.

**Fix.** It drops exactly the lines that are sent again, also those that carry nobody's name.

**Test.** `tests/proxy/test_pages_under_faults.py::test_a_phone_that_reconnects_keeps_every_line`

**Cost.** None.
