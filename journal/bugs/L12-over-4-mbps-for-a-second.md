# L12: A room can offer over 4,000 kbps in its worst second

State: partly fixed

Found by: the review of 0b20f5c, as a lead; which part of it was not recorded.

**How it showed.** In 1 of 100 calm rooms, and 2 of 4 under faults. Their means stayed under 3,000 kbps.

**Cause.** (1) While the gateway catches up, the nodes send little and repairs take the rest. When full rates returned, `RepairBudget` needed about a second to learn of it.
(2) When a room splits, the coordinator's side fills its 24 seats again within half a second, while the senders on the other side go on by the old plan. Both peaks over 4,000 in a storm of 60 nodes were of that kind: 4,570 and 4,114 kbps.
(3) One room of 16 nodes offered 5,152 kbps, 3,715 of them backfill, as its gateway fetched seconds in which five nodes had been off. `Backfill.fetch` then asks several nodes for each slot, and counted one answer, as it did at d13e6eb.
The calm room was not kept, and five tidy rooms stayed under 3,500. Nothing caps live traffic until a queue shows.

**Fix.** For (1), repairs get only their least share for 0.8 s whenever the congestion level falls, and a rise of live traffic is believed at once. The worst second of a stubbed room of 60 nodes, after a gateway's restart, fell from 3,860 to 3,617 kbps.
For (3), it counts every answer that it asks for. That room's worst second is now 3,625 kbps.

For (2), a coordinator leaves the seat of each sender that it misses empty for 2 s, by when a side with no gateway sends only its references. A split room of 40 nodes then had 24 or 25 senders.
An earlier attempt failed. A node that had heard neither coordinator nor gateway for 0.45 s was made to go to level 3 by itself. That peak then fell to 3,685 kbps. It was not kept: a member reads its datagrams only every 0.2 s, so one lost heartbeat could
stop its signal in a healthy room, and the other side's new coordinator still brought the senders back to 34.

If each side kept a gateway, both still filled their seats after those 2 s. The last sections are about that.

**Test.** `tests/gateway/test_repair_budget.py::test_catching_up_fits_the_channel_in_the_second_in_which_full_rates_return`, and the one after it, and
`tests/protocol/test_rate_control.py::test_a_room_that_has_just_split_has_no_more_senders_than_fit_the_channel`. The one after that has a gateway on each side.

**Cost.** That room took a second longer to catch up, and had 871 late frames for 810. Sound that several nodes lack is fetched more slowly; that was not measured.
When senders die, heads filter with so many fewer for 2 s, or until the next regrouping if they were under four. What that costs in gain was not measured. Four or more cost one more plan.

## After 0.4

A leader on the smaller side [now waits](../one-leader.md), and for its first 30 s has its nodes send only references. The expected failure passes, and has a new case for the time after that.
Yielding for the whole split was tried first. But that side then sends no sketches, and nodes keep only 100 s of them. If the other side is in fact dead, talkers would be missed, which is worse than a full channel.

## For the whole split

That choice was false: one level of the channel has only references, and keeps the sketches. It is the level of a side that has no gateway. A leader that waits now says so in each announcement (`is_in_doubt`), and its side keeps to that level.
The test's second case passes. The cost is a byte in each announcement, and no filtering on a side that publishes nothing.

**What is left** is [T11](T11-a-stream-goes-on-after-its-takeover.md)'s case. After ten minutes both sides publish, and both fill their seats until a queue shows. Neither can tell nodes that are dead, whose seats it must fill, from those that send on unheard. The test after that one is the expected failure.
