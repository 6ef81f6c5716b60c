# M31: Clocks that were set on together expired a meeting that had just closed

State: partly fixed

**How it showed.** The proxy and the archive's servers all had an old date, as after a boot with no time server. A meeting was held, to be kept for 30 days.
Seconds after its close all the clocks were put right, and it was destroyed.

**Cause.** Two machines' clocks that have each gone on by the retention count as proof. But one time server moves them all.

**Fix.** A proxy that has run since the close has seen all the time that has passed. If the clocks agree on over five minutes more, it notes that with the meeting,
which is then withheld and in doubt, as on one machine.

If the proxy has stopped between the close and the leap, the meeting is still destroyed. The clocks then say exactly what they would after an outage of that length.
It is also destroyed if a proxy that has restarted since the close is running at the leap. That one could tell, by comparing the dates with its own steady clock.
For the rest, what is left to try is to count no time in which the proxy was off until a person confirms it. No meeting would then expire by itself after an outage.

**Test.** `tests/proxy/test_destroying.py::test_clocks_that_are_set_on_together_while_the_proxy_runs_only_withhold_a_meeting`. The expected failures are
`tests/proxy/test_destroying.py::test_clocks_that_are_set_on_together_while_the_proxy_is_off_destroy_no_meeting` and the test after it.

**Cost.** One more field in a meeting's file. Time for which the proxy's machine was suspended now counts only once a person confirms it.
