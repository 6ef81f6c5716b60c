# KN35: A dozing Wi-Fi client stops all filtering, and can part the clocks

State: partly fixed

Found by: its developer ([dozing.md](../dozing.md)).

Also: WK25

**How it showed.** While an access point holds multicast, every frame is degraded. At a hold of 307 ms, clocks were up to 25 ms apart in a room's first 12 s, so a stream may jump.
It was played again with clocks alone. In seven rooms of eight they were within 2 ms from 10 s on. In one, of 12 wireless nodes, they were up to 252 ms apart.

**Cause.** Signals and beacons are multicast. A held signal is too late for any filter, and a held beacon tells the time only by its place in a clump.

**Fix.** None was tried beyond those of that page. Time could be kept by unicast round trips, which are not held.

**Test.** `tests/trust/test_power_saving.py::test_they_are_also_if_it_is_held_for_three_beacons`, an expected failure.

## Two causes of the large errors

Forty rooms of 12 wireless nodes were played with clocks alone, at 307 ms, and read from 10 to 20 s.

1. Lost beacons could hide the leap between two clumps. The pair then passed for one, whose reading was a whole hold early, and a filter of least delays never gives that up. A reading now begins at the last pause between arrivals.
2. Two time bases that began together never merged. A held question comes as a clump leaves, so its answer always waits a whole hold, and never seemed ahead. A beacon that has shown the other to be ahead now counts, once an answer has shown that it is live.

| Rooms | Before | After |
|---|--:|--:|
| Clocks 246 to 308 ms apart | 3 | 0 |
| A station without room time at some moment | 5 | 2 |
| 2 to 7.4 ms apart | 15 | 18 |
| Under 2 ms | 17 | 20 |

**What is left.** With three readings a second, a young clock learns a wrong rate. There was no time for that, or for the lack of filtering.

**Test.** `tests/trust/test_power_saving.py::test_two_clumps_that_losses_have_joined_do_not_put_a_clock_ahead`, and the one after it. **Cost.** None outside a hold.
