# N29: Streams of an outage had no talker if the room had been muted and unmuted meanwhile

State: fixed

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** The gateway was down for 27 s, with a short mute at the end. The streams that it then fetched were listed under nobody, so their clips were silence, and one talker could not be named or erased.

**Cause.** The gateway reported only the streams of the latest span of listening. A clip also added a successor to the frames that it repeats.

**Fix.** It also reports those of the spans before, with their times. The proxy gives each to the meeting in which it lies, unless a blind span leaves that in doubt. In a clip, a successor replaces what it repeats.

**Test.** `tests/proxy/test_unsaved_meetings.py::test_talkers_of_an_outage_belong_to_their_meeting_though_the_room_has_stopped_and_gone_on`,
`tests/client/test_takeovers.py::test_a_clip_is_no_louder_where_a_takeover_repeats_it`

**Cost.** **Protocol:** a gateway's report has the new field `earlier_streams`.
