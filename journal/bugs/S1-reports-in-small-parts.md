# S1: One gateway's report of thousands of streams stalled every room

State: fixed

Found by: a review of D12's fix, by reading; whose was not recorded.

**How it showed.** By reading, while D12 was reviewed. The test's report of 3,000 streams was numbered in one step of the proxy's loop.

**Cause.** Each reported stream was compared with every known one, at every report.

**Fix.** Only new streams and links are looked at, 64 from one report. A room may add 1,024 streams at once, and then one every 5 s.
After eight hours of that, a report still took 0.9 s. So the 64 fall to 4 as a meeting grows from 256 streams to 4,096.

**Test.** `tests/proxy/test_hostile_gateways.py::test_a_report_of_thousands_of_streams_is_taken_in_small_parts`, `test_a_report_takes_no_more_work_when_a_hostile_meeting_has_gone_on_for_hours`

**Cost.** After a long outage of the proxy, talkers are numbered at 4 to 64 a second. A stolen gateway can still take 0.05 s with a report in a meeting's first hour,
0.12 s after eight hours, and 0.3 s after a day.
