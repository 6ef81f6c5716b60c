# G1, A10: Old sound was fetched from where the talker is now

State: partly fixed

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

**Open:** a move is not followed if under two keepers remember it. No fix is possible there, since one node's word may be false.
Nor is it if half the nodes were away at the move, and some came back before the gateway: 59% of the sound then comes from a poor node, as it did 41 to 61% in 5 of 12 rooms that were split evenly.
An attempt failed. Dropping those moves only when the coordinator changes left the first room as it was, and of the 12 it mended three and spoiled two.

**Test.** `tests/gateway/test_old_sound.py::test_a_talker_who_moved_in_an_outage_is_fetched_from_where_they_then_were`,
the three after it, and
`::test_more_moves_are_remembered_than_one_datagram_holds`.
The later causes have `::test_a_talker_who_moved_in_an_outage_is_fetched_from_there_though_nodes_have_died` and `::test_the_old_plan_of_a_split_rooms_smaller_side_does_not_choose_the_microphone`.
The expected failure is `::test_a_talker_who_moved_while_half_the_nodes_were_off_is_fetched_from_there`.

**Cost.** Protocol: `EndedUnattended.stays`, which each keeper sends four times a second for about 4 s after an outage with moves. Two stolen nodes could choose the microphone for an outage's sound.
