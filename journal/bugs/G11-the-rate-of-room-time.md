# G11: Room time's rate ran away while masters kept dying

State: fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** The time master was killed every 3 or 5 s for eight minutes. The rate ended up to 445 ppm slow, where the gateway allows 200, and
clocks were up to 16 ms apart.

**Cause.** Each stand-in passed on its own error of rate, so the rate took a random walk. Followers coasted on the error of each handover, and took an unsure stand-in's offset for drift.

**Fix.** A stand-in takes its own crystal as the prior for the rate, weighted by its doubt. A follower slews away a small error that came with a new master, without waiting for a round trip, and
a larger disagreement counts on across handovers. It expects more of an offset from a stand-in that is less sure.
In twelve storms of 280 s, with a death every 3 or 5 s, the worst spread was then 0.8 to 2.5 ms, and over 2 ms in two. In six before, it was 1 to 24 ms, and over 2 ms in four.
A node that had booted seconds before knew the rate only to 100 ppm, and might have to coast for 4 s, or stand in. So each node now keeps its crystal's rate on its disk, with the time base that it is against, and starts from it, give or take 5 ppm.
In sixteen storms of 480 s (seeds 4 to 19, a death every 5 s), the worst spread is 0.7 to 1.7 ms, with a mean of 1.0. Without the stored rate it was 0.8 to 2.5 ms, with a mean of 1.4, and worse in 14 of them.
A stored rate that was 200 ppm wrong, as after a change of sound card, put its node up to 3.5 ms out for a minute. So a second filter, which assumes nothing, checks it for the first seconds. That error is now under 0.3 ms.
A node whose disk is empty starts as before.

Also tried: surer followers go first, which let a node with no room time go before
unsure ones (21 ms in one storm of six); and coasting for 3 s and not 8, which was worse.

**Test.** `tests/protocol/test_timekeeper.py::test_room_time_keeps_its_rate_while_the_master_dies_again_and_again` and `::test_clocks_stay_together_while_the_master_dies_again_and_again`.
The stored rate has `::test_clocks_stay_together_in_every_such_storm`, `::test_a_node_that_reboots_knows_its_rate_at_once` and `::test_a_stored_rate_of_another_crystal_is_given_up_before_it_does_harm`.

**Cost.** None was seen at a single handover. A node writes 12 bytes whenever its rate has moved by 5 ppm.
