# N31, N32: Minutes of silence made a room inseparable

State: fixed

Found by: a tester of the clients and connectors, with real processes and the library.

**How it showed.** Five microphones on one table heard only their own hiss for four minutes. Both talkers' streams ended, one stream then carried them both, and they came back as new, unlinked talkers. In `Pipeline`, one talker was also in no row for up to 26 s.

**Cause.** In a long silence a filter takes hiss for speech, which sounds like no track's holder, and that is a sign of an inseparable room. In such a room the library still muted whoever was not at the one track.

**Fix.** A segment is no such sign unless the tracker has heard somebody in the last 3 s. In an inseparable room the library gives a microphone, as a head does.

**Test.** `tests/dsp/test_talkers.py::test_noise_that_is_taken_for_speech_in_a_long_silence_does_not_make_a_room_inseparable`,
`tests/offline/test_library.py::test_where_people_cannot_be_told_apart_one_row_has_them_all`

**Cost.** None is known. Rooms whose nodes are spread out are not touched.
