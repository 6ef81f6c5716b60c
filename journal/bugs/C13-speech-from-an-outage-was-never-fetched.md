# C13: Speech from during an outage was never fetched

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** A talker who began in an outage lost 40 s if the next gateway died within 1.5 s, and 158 s if the nodes had rebooted first.

**Cause.** A gateway announced that it needed nothing older than the present before it had opened the streams that it had missed. And with no
predecessor it took nothing for missed.

**Fix.** It holds `needed_from_slot` back for 1 s after an absence, in which keepers tell of streams that came and went, and then for exactly as long
as a missed stream is unannounced. An unknown past counts as missed. A first form held it for 2.5 s in every case, which kept audio on disks for
longer than needed, and still gave up on a slow stream.

**Test.** `tests/gateway/test_owed_sound.py::test_a_talker_who_began_in_an_outage_is_fetched_whole_though_the_next_gateway_soon_dies_too`, and
`::test_a_talker_is_fetched_whole_if_the_nodes_are_back_from_a_power_cut_long_before_the_gateway`.

**Cost.** Nodes keep their spool up to 1 s longer.
