# TR17: A clip or an export was refused as erased, though nothing had been

State: fixed

Found by: `proxy/test_named_streams.py`, once, on a busy machine

**How it showed.** A doubt's clip got 409, "some of the meeting was erased while this was being made; ask again".

**Cause.** A gateway places a stop by its age, which is too low by the request's delay. Any later exchange that is 25 ms faster moves the stop back, and with it the end of what is withheld. The meeting's edition is a digest of those places, and any change of it counted as an erasure.
Six such meetings were played at once with a stalling loop, and every change was logged. In one, a stop moved by 29 ms, 12 s after the erasure had been answered.

**Wrong guesses.** A second search, after the archive's extent had grown. And cutting the places to that extent would not help, since it is of whole pages.

**Fix.** A clip or an export is refused if more is hidden than at its start, if a search or a person has released anything, or if the meeting is deleted.

**Cost.** Keeping a doubt about a mute now refuses another doubt's clip that is under way, as other verdicts did. The edition itself still changes, so a transcript may be checked once more.

**Test.** `tests/proxy/test_named_streams.py::test_a_clip_is_refused_for_a_verdict_but_not_for_a_closer_reading_of_when_the_meeting_closed`
