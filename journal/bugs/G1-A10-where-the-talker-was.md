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

**Open:** moves are not followed if under two keepers remember them, or once half the nodes have gone. With five nodes of ten dead, 59% of a talker's sound came from a
poor node. A fix is left to try: note every plan with how many followed it, and let the gateway prefer the larger side's.

**Test.** `tests/gateway/test_old_sound.py::test_a_talker_who_moved_in_an_outage_is_fetched_from_where_they_then_were`,
the three after it, and
`::test_more_moves_are_remembered_than_one_datagram_holds`.
The expected failure is the case `half` of `::test_a_talker_who_moved_in_an_outage_is_fetched_from_there_though_nodes_have_died`.

**Cost.** Protocol: `EndedUnattended.stays`, which each keeper sends four times a second for about 4 s after an outage with moves. Two stolen nodes could choose the microphone for an outage's sound.
