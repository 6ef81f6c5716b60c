# O221: A run of the lab that ends just after a long outage lacks that outage's sound

State: partly fixed

Found by: [the explorer](../explorer.md), with lasting seed 796159, once it no longer waited for a gateway that says that sound is owed ([O122](O122-a-long-outage-dated-by-an-earlier-time-base.md)).

**How it showed.** Every node rebooted, and the gateway was away for 20 minutes. The run ended 3.5 s after it led again, and those 20 minutes were in no stream.

**Cause.** At the end of a scenario a gateway must exit, and gave its streams 6 s. A far past must first be dated, and then fetched. Only the lab ends a gateway so: in a room it goes on, or its successor owes that sound.

**Fix.** A gateway that must exit gives up only after 6 s in which no stream has got on, and it fetches what no tracker has looked at without waiting for one. A run goes on until nothing has come for 10 s.

Waiting had been rejected, since it would have hidden [O303](O303-a-starved-venue-ends-unsaved.md). So the checker and the audit now hold the old limit, as `saved_late`.
The explorer once went past its 25 s while frames came. That limit is flat again.

**What is left.** A run that ends within seconds of an outage of over six minutes takes more than 25 s to close. All its sound is fetched. The case of 540 s with that limit is an expected failure. One of 450 s takes about 25 s, and passes or fails with the seed.

**Test.** `tests/gateway/test_owed_sound.py::test_a_gateway_that_must_exit_just_after_a_long_outage_dates_and_fetches_it[450]`, and the one after it. Seed 796159 was not played again.

**Cost.** A run that is behind ends later.
A first form waited for a second look, which took longer than the explorer allows, and showed that a nameless stream of the far past was dated by an unsure clock. Both are mended.

**Its roofline.** In the case of 450 s the past is dated 6 to 8 s after the gateway starts. Its 7,000 frames then come at about 360 a second, while repairs use all the 2.4 Mbps that they may. That is 20 s more.
So the radio sets the time, at about a twentieth of the outage, and some outage will pass any flat limit.
