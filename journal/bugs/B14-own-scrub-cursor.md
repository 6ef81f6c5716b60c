# B14: One server that took no writes stopped the scrub of all three

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** With one server read-only, rot on another was not found in half an hour.

**Cause.** The scrub went on from the least place that any server had noted, and that server could not note a later one.

**Fix.** The scrubber keeps its place in memory. A new one begins at the median of the servers' notes.

**Test.** `tests/archive/test_union.py::test_a_server_that_takes_no_writes_does_not_stop_the_scrub_of_the_others`

**Cost.** None.
