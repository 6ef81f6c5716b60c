# G11: Room time's rate ran away while masters kept dying

State: partly fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** The time master was killed every 3 or 5 s for eight minutes. The rate ended up to 445 ppm slow, where the gateway allows 200, and
clocks were up to 16 ms apart.

**Cause.** Each stand-in passed on its own error of rate, so the rate took a random walk. Followers coasted on the error of each handover, and took an unsure stand-in's offset for drift.

**Fix.** A stand-in takes its own crystal as the prior for the rate, weighted by its doubt. A follower slews away a small error that came with a new master, without waiting for a round trip, and
a larger disagreement counts on across handovers. It expects more of an offset from a stand-in that is less sure.
In twelve storms of 280 s, with a death every 3 or 5 s, the worst spread is now 0.8 to 2.5 ms, and over 2 ms in two. In six before, it was 1 to 24 ms, and over 2 ms in four.
**Open:** those two. A node that booted seconds ago knows the rate only to 100 ppm, and may have to coast for 4 s, or stand in. Also tried: surer followers go first, which let a node with no room time go before
unsure ones (21 ms in one storm of six); and coasting for 3 s and not 8, which was worse.

**Test.** `tests/protocol/test_timekeeper.py::test_room_time_keeps_its_rate_while_the_master_dies_again_and_again` and `::test_clocks_stay_together_while_the_master_dies_again_and_again`.
The expected failure is `::test_clocks_stay_together_in_every_such_storm`.

**Cost.** None was seen at a single handover.
