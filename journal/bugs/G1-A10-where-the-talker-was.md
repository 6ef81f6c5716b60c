# G1, A10: Old sound was fetched from where the talker is now

State: fixed

Found by: the review of 0b20f5c, in its part on time, and in its check of the promises.

**How it showed.** The gateway was down for 34 s and a talker walked 5 m. Their 23 s before the walk were saved from a node 12 to 20 dB under the
best. Audits had 25 seconds of 2,264 that were over 6 dB under.

**Cause.** A fallback went by the present ranking, or by the last plan that the gateway knew, for a slot of any age.

**Fix.** Nodes note every change of reference since they last heard a gateway, up to 1,000, and keepers tell one that returns. An old slot goes by
those, or by the plan of its own time. That room's `fallback_loss_db` is now 1.0.
For a reboot of every node meanwhile, see [A1](A1-every-node-reboots-in-an-outage.md). A first form believed any one keeper. One that had been cut off during the outage then told of its own side's
plans, and up to 75% of a still talker's sound came from a poor node. Now a node leaves out plans that no more than half the room followed, and two keepers must agree.
A10's other causes, among them a jam, are [X4](X4-the-best-microphone-coordinates.md).

That also left out the moves of a room in which half the nodes had died: 59% of a talker's sound then came from a poor node. A node cannot tell such deaths from a split until the others come back.
So it keeps those moves aside, drops them as soon as any node is back, and else tells them. That room now has none from a poor node.

If a split healed just as the gateway returned, the first plan that it heard could be the smaller side's, and dated from the split. In 2 rooms of 8, 30% and 91% of the sound came from that side's node.
A plan that at most half as many followed as follow the newest no longer chooses the microphone for a past slot.

That left a move unfollowed if half the nodes were away and some came back before the gateway: 59% of the sound then came from a poor node, as did 41 to 61% in 5 of 12 rooms that were split evenly.
Dropping those moves only when the coordinator changed mended three of the 12 and spoiled two.

**Last fix.** No node judges any more which of its plans will count. Every node [logs them all](../plan-log.md), and the gateway, which can read both sides, chooses between them.

**Limit.** A move that only one node has logged is not followed, since one node's word may be false.

**Test.** `tests/gateway/test_old_sound.py`, from its first test to `::test_more_moves_are_remembered_than_one_datagram_holds`.
`::test_a_talker_who_moved_while_half_the_nodes_were_off_is_fetched_from_there` was the expected failure. `tests/gateway/test_logged_plans.py` has the rule.

**Cost.** That of the log. Two stolen nodes could choose the microphone for an outage's sound.
