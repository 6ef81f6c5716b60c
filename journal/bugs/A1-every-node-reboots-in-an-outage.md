# A1: Speech was lost when every node rebooted while the gateway was away

State: partly fixed

**How it showed.** All that was said since the gateway left was in no stream, though it lay on the nodes' disks: 46 s in one audit.

**Cause.** Room time began anew, and no request could name a slot of the earlier time base. A successor therefore asked for 1 s at most.

**Fix.** Each append to a spool carries the Unix time at which its time base began. Room time now begins at 3,048 s, so that the 45 minutes before
have slots. A node answers for such a slot by cutting two spooled frames to fit, and erases and releases by the same dates. A successor owes each open
stream's sound up to the new time base. Nodes also note the lifetime of each stream that was born in the outage, and two that agree get it a stream.
Left: nothing is fetched if the power was off for over 45 minutes, since no slot can name it. What a power cut takes from memory is gone: up to 2 s,
or all of an outage of under 6 s. And if the gateway's clock has gone back across such a reboot, as much of the outage's end is not fetched, since
its dates are then taken by new sound. Left to try: nodes tell a candidate the last date in their spools.
A talker who moved in the outage is fetched from where they were before, since moves are kept only in memory.
The same faults, played once on 12 real nodes, now leave 0.1 s that a living node had in no stream.

**Test.** `tests/gateway/test_owed_sound.py::test_speech_on_the_nodes_disks_outlives_a_reboot_of_them_all_in_an_outage`,
`::test_an_erasure_takes_its_span_and_no_more_from_the_audio_of_an_earlier_time_base`,
`::test_talkers_who_began_in_an_outage_have_streams_though_every_node_has_rebooted_since`, and the expected failures
`::test_speech_on_the_nodes_disks_outlives_a_power_cut_of_an_hour` and
`::test_speech_on_the_nodes_disks_outlives_their_reboot_though_the_gateways_clock_has_gone_back`.
For the talker who moved it is `tests/gateway/test_old_sound.py::test_a_talker_who_moved_in_an_outage_is_fetched_from_there_though_every_node_has_rebooted_since`.

**Cost.** The spool's format gains two records. Such frames are coded twice, the second time with half the step, and are dated only to within the
clocks' drift. An erasure takes 1 s more on each side of them. A node that stays silent keeps that sound owed, so the others spool for up to 45
minutes. None of this was measured.
