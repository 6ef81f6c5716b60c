# AM1: After an outage, a room whose live traffic filled the air never sent a frame again

State: fixed

Found by: a tester of [the ceiling on the air](../breaking-the-ceiling.md), by reading. It was in no release.

**How it showed.** On virtual time, with stubbed sound: 180 nodes and 12 talkers on a radio of 20 Mbps, whose gateway was cut off for 4 s. No frame came afterwards, not even a live one.
With 72 nodes and long sketches, none came in the 20 s that were played. At 8fe20517 that room had caught up in 4 s.
It was not shown as real processes. 240 of them on four cores lacked processor time throughout, so they sent less, and their level fell to 0 now and then.

**Cause.** Repairs waited for as long as the meter read over 3,500 kbps, and counted on the congestion level to make room. The meter asks for level 3 at most, which keeps the sketches, and those of 180 nodes fill the air.
Level 4 drops them, but a gateway asks for it only while its repairs use their whole budget, and they used none. A stream is in order, so its live frames waited behind the hole.

**Fix.** Repairs wait for 2 s at most. Then they take the budget's least share, as they did before there was a meter, until the air has had room again. That also brings level 4.

**Test.** `tests/gateway/test_air_ceiling.py::test_a_room_whose_live_traffic_fills_the_air_still_catches_up_after_an_outage`, and
`tests/protocol/test_air_meter.py::test_repairs_do_not_wait_for_room_that_live_traffic_never_makes`. Both fail without the fix.

**Cost.** A room that stays over 3,500 kbps for 2 s may offer 400 more while it repairs. No other room changes.
