# O221: A run of the lab that ends just after a long outage lacks that outage's sound

State: fixed

Found by: [the explorer](../explorer.md), with lasting seed 796159, once it no longer waited for a gateway that says that sound is owed ([O122](O122-a-long-outage-dated-by-an-earlier-time-base.md)).

**How it showed.** Every node rebooted, and the gateway was away for 20 minutes. The run ended 3.5 s after it led again, and those 20 minutes were in no stream.

**Cause.** At the end of a scenario a gateway must exit, and gave its streams 6 s. A far past must first be dated, and then fetched. Only the lab ends a gateway so: in a room it goes on, or its successor owes that sound.

**Fix.** A gateway that must exit gives up only after 6 s in which no stream has got on, and it fetches what no tracker has looked at without waiting for one. A run goes on until nothing has come for 10 s.

Waiting had been rejected, since it would have hidden [O303](O303-a-starved-venue-ends-unsaved.md). So the checker and the audit now hold the old limit, as `saved_late`.
The explorer goes past its 25 s only while frames come, and only up to its limit for catching up.

**Test.** `tests/gateway/test_owed_sound.py::test_a_gateway_that_must_exit_just_after_a_long_outage_dates_and_fetches_it[450]`, and the one after it. Seed 796159 was not played again.

**Cost.** A run that is behind ends later.
A first form waited for a second look, which took longer than the explorer allows, and showed that a nameless stream of the far past was dated by an unsure clock. Both are mended.
