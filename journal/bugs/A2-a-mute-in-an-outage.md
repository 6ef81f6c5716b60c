# A2: A mute while the gateway was away lost the speech from before it

State: partly fixed

**How it showed.** Two audited rooms lacked 5 and 6 s that nobody had muted.

**Cause.** The order named only the latest span of listening. The gateway refused all older sound, and nodes that had missed a mute erased their whole
time alone. In a muted room a gateway also gave up after 6 s, and opened no stream.

**Fix.** `ListeningState.earlier` names the meeting's last 16 spans. Nodes erase only what lies between them, and a stream that is behind goes on in
each. After a stop the gateway fetches for as long as it gets anywhere, and opens the streams of talkers who began in its absence. Left: if the next
meeting has opened too, the earlier one's end is dropped, since its frames would go to the new meeting's clients. That needs streams that go only to
the archive.

**Test.** `tests/gateway/test_owed_sound.py::test_mutes_while_the_gateway_is_away_cost_none_of_the_speech_around_them`,
`::test_a_gateway_that_comes_back_to_a_muted_room_fetches_all_that_was_said_however_long_that_takes`,
`tests/proxy/test_meetings.py::test_an_unmute_names_the_spans_before_it`, and the expected failure
`tests/gateway/test_owed_sound.py::test_a_meeting_that_ends_while_the_gateway_is_away_is_whole_though_the_next_has_begun`.

**Cost.** The order and a meeting's file gain a field, of 19 bytes a span on the air. Frames from before a mute can reach clients long after it. The
last 0.2 s before a missed mute are left out.
