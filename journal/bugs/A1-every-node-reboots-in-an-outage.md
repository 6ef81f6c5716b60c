# A1: Speech was lost when every node rebooted while the gateway was away

State: fixed

Found by: the review of 0b20f5c, in its check of the promises.

**How it showed.** All that was said since the gateway left was in no stream, though it lay on the nodes' disks: 46 s in one audit.

**Cause.** Room time began anew, and no request could name a slot of the earlier time base. A successor therefore asked for 1 s at most.

**Fix.** Each append to a spool carries the Unix time at which its time base began. Room time begins at 30 days, so that the time before has slots. A node answers for such a slot by cutting two spooled
frames to fit, and erases and releases by the same dates. A successor owes each open stream's sound up to the new time base. Nodes also note the lifetime of each stream that was born in the outage, and
where each talker was, and two that agree are believed. They tell a candidate the last date on their disks, and if most of them show its clock to be behind, it sets that on.

What a power cut takes from memory is gone: up to 2 s, or all of an outage of under 6 s. No living node has it.
The first faults, played once on 12 real nodes, left 0.1 s that a living node had in no stream. The rest was played only on virtual time.

Audio was at first not asked for after a power cut of over 30 days, since slots began at 0. A longer head start failed: room time is a float, and lost precision.
The slots of past sound may now be below 0. On virtual time, with the gateway's date set on, the speech comes after 31 days, and after ten years.

**Test.** `tests/gateway/test_owed_sound.py::test_speech_on_the_nodes_disks_outlives_a_reboot_of_them_all_in_an_outage`,
`::test_an_erasure_takes_its_span_and_no_more_from_the_audio_of_an_earlier_time_base`,
`::test_talkers_who_began_in_an_outage_have_streams_though_every_node_has_rebooted_since`,
`::test_speech_on_the_nodes_disks_outlives_a_power_cut_of_an_hour`,
`::test_speech_on_the_nodes_disks_outlives_their_reboot_though_the_gateways_clock_has_gone_back`, and
`tests/gateway/test_old_sound.py::test_a_talker_who_moved_in_an_outage_is_fetched_from_there_though_every_node_has_rebooted_since`.
Long power cuts have `tests/gateway/test_owed_sound.py::test_speech_on_the_nodes_disks_outlives_a_power_cut_of_weeks`, and the test after it.

**Cost.** The spool's format gains three records, and the answer to a takeover a field. A slot takes two more bytes on the air in a room's first 19 minutes, as it did afterwards, and stations of earlier versions count other slots.
Such frames are coded twice, the second time with half the step, and are dated only to within the clocks' drift. An erasure takes 1 s more on each side of them.
A node that stays silent keeps that sound owed, so the others spool for up to 45 minutes. None of this was measured.
An earlier version cannot read a message or a keeper's record whose slot is below 0.
