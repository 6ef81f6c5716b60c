# O221: A run of the lab that ends just after a long outage lacks that outage's sound

State: partly fixed

Found by: [the explorer](../explorer.md), with lasting seed 796159, once it no longer waited for a gateway that says that sound is owed ([O122](O122-a-long-outage-dated-by-an-earlier-time-base.md)).

**How it showed.** Every node rebooted, and the gateway was away for 20 minutes. The run ended 3.5 s after it led again, and those 20 minutes were in no stream.

**Cause.** At the end of a scenario a gateway must exit, and gave its streams 6 s. A far past must first be dated, and then fetched. Only the lab ends a gateway so: in a room it goes on, or its successor owes that sound.

**Fix.** Such a past is dated sooner ([X12](X12-a-successor-dated-by-a-fresh-clock.md)), and in the explorer has 21 s after the end. That is enough for one talker's 340 s.

**Open:** it is not enough for one talker's 450 s. Seed 796159 owes 1,200 s.
No fix is possible for every outage within the explorer's 25 s: eight talkers' 20 minutes at 32 kbps would fill the whole channel for 77 s. `micmesh run` waits only 10 s, so there it has 6 s like any stream ([O310](O310-a-run-stopped-before-its-streams-ended.md)), and shorter outages can lack sound too. Let such a scenario last longer.
To let a run wait while saving gains was rejected: its 10 s are part of what a run tests, and a longer wait would have hidden [O303](O303-a-starved-venue-ends-unsaved.md).

**Test.** `tests/gateway/test_owed_sound.py::test_a_gateway_that_must_exit_just_after_a_long_outage_dates_and_fetches_it[340]`. The expected failure is `[450]`.

**Cost.** Such a run of the explorer ends up to 15 s later.
