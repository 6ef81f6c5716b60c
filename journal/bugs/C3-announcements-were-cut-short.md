# C3: A full announcement forgot speech, or muted a talker

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** Eight talkers, a long outage and a restart: two lost 64 s for good. Sixteen talkers, a mute and no archive: one got no frame.

**Cause.** An announcement was cut at 1,060 bytes, or 15 to 24 streams. A stream that did not fit got no lease, and no successor knew of it.

**Fix.** An announcement goes in up to 64 parts, which hold over a thousand streams, and counts only when whole. It names every open stream, every
unpublished end or link, and all that is owed. Closed streams that clients have been told of only fill the last part, since each part can be lost in a
jam, and keepers offer their frames and ends anyway. A stream that cannot publish is no longer split.
In a full queue each part had the next one dropped, so a jam of 500 kbps withheld every frame for its whole 6 s, and a standby took over. After four
announcements that were not confirmed, up to eight parts now go 40 ms apart. Frames then wait up to 2.4 s with two parts, and 4.7 s with three, against 1.7 s with one.

**Test.** `tests/gateway/test_owed_sound.py::test_a_restart_while_catching_up_forgets_no_sound`,
`::test_each_of_sixteen_talkers_is_heard_after_a_mute_while_the_archive_is_away`,
`::test_a_successor_learns_of_every_stream_though_they_fill_several_datagrams`, `::test_an_announcement_of_two_datagrams_gets_through_a_jam`, and
`tests/protocol/test_link.py::test_a_long_announcement_is_heard_once_all_its_parts_have_come_and_only_from_a_gateway`.

**Cost.** A new message, `Part`. Each further part takes 45 kbps while it is needed, and must arrive for the lease to move.
