# S54: A stolen gateway's date left its room beyond orders for good

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** On virtual time, a gateway named a date just under the highest that a report may have: in its report, or in the archive. Its honest successor was set on past that,
and the room could no longer be opened.

**Cause.** A room's time never goes back, and the proxy refused every report from beyond that date. It is [R12](R12-a-revision-that-could-not-be-outbid.md) with a date for a revision.

**Fix.** The proxy believes no date beyond a bound, in the 23rd century, that grows faster than a clock. A gateway is set on by no date of the archive's beyond 2106.
A thief can still leave its own room's clock years ahead, as a machine with a wrong date can. [docs/internals/time.md](../../docs/internals/time.md#the-calendar) has what follows. Orders then still hold.

**Test.** `tests/proxy/test_hostile_gateways.py::test_no_date_that_a_stolen_gateway_names_keeps_its_successor_from_being_muted`,
`tests/gateway/test_calendar.py::test_no_tombstone_sets_a_gateways_clock_beyond_what_a_proxy_believes`.

**Cost.** None in an honest room.
