# H107: A presenter had two streams, each silent at times

State: partly fixed

Found by: playing 14 fresh rooms with a presenter. Four had it, with 18 to 87 misses of the 1 dB promise.

**Cause.** There were two.
- The tracker now and then hears an amplified voice at a second place. The filter's source there picks up the voice, and reports it while the presenter's own source does. Two voices at once must be two people, so it got a stream.
- A presenter whose stream had moved to a new track was no longer a presenter to the tracker, since the old track counted as a second holder of the microphone. Their next walk then broke into four tracks.

**Fix.** A candidate gets no stream while it sounds like a holder whom the tracker hears elsewhere. Of two streams with a holder's voice, the lesser ends after 3 s of silence. A track that was left is no second holder.
[silent-doubles.md](../silent-doubles.md) has the figures.

**Open.** A presenter can still get a second stream for some seconds. One room has 16 misses of that kind. The voice cannot settle it: through loudspeakers one person matched themselves by only e^1.5 to e^3.5 ([F4](F4-one-voice-becomes-two-people.md)).

**Test.** `tests/dsp/test_talkers.py::test_a_filter_that_only_picks_up_the_presenter_makes_no_stream` and the two after it, and `tests/dsp/test_loudspeakers.py::test_a_presenter_is_still_the_only_holder_after_walking_to_another_track`.
The expected failure is `tests/dsp/test_talkers.py::test_a_presenter_who_sounds_a_little_different_at_another_place_gets_no_second_stream`.

**Cost.** Somebody who sounds like a holder, and has never spoken at once with them, gets a new, linked stream at each turn.

**Later,** a double [ends until its talker speaks](../replaced/paused-streams.md), 0.4 s after the voice has left it. Keynote 7103 had 78 misses in one, and now has none there.

**Since then,** streams [no longer pause](../replaced/paused-streams.md#taken-back), and the tests of pauses have gone with them.
