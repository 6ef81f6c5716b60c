# S1: One gateway's report of thousands of streams stalled every room

State: fixed

**How it showed.** By reading, while D12 was reviewed. The test's report of 3,000 streams was numbered in one step of the proxy's loop.

**Cause.** Each reported stream was compared with every known one, at every report.

**Fix.** Only new streams and links are looked at, 64 from one report. A room may add 1,024 streams at once, and then one every 5 s.

**Test.** `tests/proxy/test_hostile_gateways.py::test_a_report_of_thousands_of_streams_is_taken_in_small_parts`

**Cost.** After a long outage of the proxy, talkers are numbered at 64 a second. The time that a stolen gateway can still take was not measured.
