# M31: Clocks that were set on together expired a meeting that had just closed

State: fixed

Found by: [a second attack on the fixes](../attacks.md#a-second-attack-on-erasures-restores-and-expiry) of erasures, restores and expiry.

**How it showed.** The proxy and the archive's servers all had an old date, as after a boot with no time server. A meeting was held, to be kept for 30 days.
Seconds after its close all the clocks were put right, and it was destroyed.

**Cause.** Two machines' clocks that have each gone on by the retention count as proof. But one time server moves them all.

**Fix.** No date counts. A meeting is destroyed when the proxy has run for its retention since its close, by its monotonic clock, or when a person says so.
Dates that agree only withhold it. A first fix looked for the leap, which a proxy that is off cannot see, and has been taken out.

**Test.** `tests/proxy/test_destroying.py::test_clocks_that_are_set_on_together_while_the_proxy_is_off_destroy_no_meeting`,
`tests/proxy/test_destroying.py::test_clocks_that_are_set_on_together_while_a_restarted_proxy_runs_destroy_no_meeting`,
`tests/proxy/test_destroying.py::test_a_meeting_expires_by_itself_across_a_restart`.

**Cost.** A meeting leaves the disks later by the time for which the proxy was off, and by up to a minute for each restart. It is withheld meanwhile, with an alarm after five minutes.
Meetings that 0b20f5c closed are counted from the upgrade.
