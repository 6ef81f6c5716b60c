# A2: A mute while the gateway was away lost the speech from before it

State: fixed

Found by: the review of 0b20f5c, in its check of the promises.

**How it showed.** Two audited rooms lacked 5 and 6 s that nobody had muted.

**Cause.** The order named only the latest span of listening. The gateway refused all older sound, and nodes that had missed a mute erased their whole
time alone. In a muted room a gateway also gave up after 6 s, and opened no stream.

**Fix.** `ListeningState.earlier` names the room's last 16 spans, also those of the meetings before, unless the last was deleted. Nodes erase only what lies between them, and a stream that is behind goes on in
each, but never into the open meeting from an earlier one. After a stop the gateway fetches for as long as it gets anywhere, and opens the streams of talkers who began in its absence.
An earlier meeting's frames are published as any late ones are: a token and the captions begin at the latest opening, and outputs play nothing old ([R70](R70-one-streams-pcm-had-an-earlier-meeting.md) was a hole in that).
Nodes that hear of an opening late, or within 3 s of a close, have been [blind](X21-nobody-is-found-in-a-jam.md) since then, so whoever they find next goes back to it.
A gateway that had missed over 16 mutes used to fetch none of the spans. It now fetches those that are named.

`ListeningState.older` names 160 more in brief, cut inwards to eighths of a second. With 170 mutes in one outage, two talkers had every span and nothing of a mute.
A gateway opened a stream for every span at once, which made 272 for 16 talkers and 16 mutes. It now fetches two of a talker's spans at a time, and that room was whole after 55 s.

No packing fits any number of spans into the one datagram that carries a mute, and nodes take a span that it does not name for muted. So the proxy refuses an unmute or a new meeting, with 409,
if a span would then drop out that the nodes may still have and the gateway has not saved. That takes 176 mutes in 45 minutes with no saving.

**Test.** `tests/gateway/test_owed_sound.py::test_mutes_while_the_gateway_is_away_cost_none_of_the_speech_around_them`,
`::test_a_gateway_that_comes_back_to_a_muted_room_fetches_all_that_was_said_however_long_that_takes`,
`::test_a_meeting_that_ends_while_the_gateway_is_away_is_whole_though_the_next_has_begun` and the two after it, and
`tests/proxy/test_meetings.py::test_an_unmute_names_the_spans_before_it`, with `tests/gateway/test_owed_sound.py::test_a_gateway_that_missed_twenty_mutes_fetches_the_speech_between_the_first_of_them` and the two after it.
The refusal has `tests/proxy/test_meetings.py::test_no_span_drops_out_of_the_order_before_it_is_saved_though_there_are_two_hundred_mutes` and the one after it.

**Cost.** The order and a meeting's file gain a field, of 19 bytes a span on the air, and about 3 for an older one, which loses up to 0.125 s at each end. Frames from before a mute or a close can reach clients long after it. The
last 0.2 s before a missed mute are left out. If two meetings both close in one outage, a talker's streams in them are linked, as the nodes knew of no break.
A room whose order is full stays muted until its gateway has saved the oldest span, or that is 45 minutes old.
