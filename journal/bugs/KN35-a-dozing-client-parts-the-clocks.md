# KN35: A dozing Wi-Fi client stops all filtering, and can part the clocks

State: open

Found by: its developer ([dozing.md](../dozing.md)).

Also: WK25

**How it showed.** While an access point holds multicast, every frame is degraded. At a hold of 307 ms, clocks were up to 25 ms apart in a room's first 12 s, so a stream may jump.
It was played again with clocks alone. In seven rooms of eight they were within 2 ms from 10 s on. In one, of 12 wireless nodes, they were up to 252 ms apart.

**Cause.** Signals and beacons are multicast. A held signal is too late for any filter, and a held beacon tells the time only by its place in a clump.

**Fix.** None was tried beyond those of that page. Time could be kept by unicast round trips, which are not held.

**Test.** `tests/trust/test_power_saving.py::test_they_are_also_if_it_is_held_for_three_beacons`, an expected failure.
