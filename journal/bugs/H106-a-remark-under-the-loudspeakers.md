# H106: The presenter outweighed a short remark, whose stream then stayed silent

State: partly fixed

Found by: a day of paired rooms. Keynote 940030 missed the 1 dB promise 642 times, and 541 times at 419c8d74. Without the clear signal the room takes another course, and has one miss.

**How it showed.** Somebody spoke for 2 s as the presenter began. In the end their stream was 71% the presenter's, so each silent frame in the presenter's turns was a miss.

**Cause.** The stream had 0.9 s of its own voice. Its backfill is a bare microphone, and had 0.4 s of the presenter, who began too late for the tracker to know.
At 95 s its talker spoke over the presenter again and was taken for a stranger. The stream lost its track, and in doubt carried 0.8 s more of the bare microphone.

**Fix.** A stream that began while the loudspeakers carried somebody else, and has under 2 s of its own voice, ends after 3 s of silence. Nothing is linked to it.
Two more ways in for that voice were closed ([silent-doubles.md](../silent-doubles.md)). The room has 1 miss and gains 12.6 dB, from 12.2.

**Open.** That short stream is still 55% the presenter's. And when the presenter walks, the filter may give a little of their voice to a questioner. The guard then lets it through, as it must for somebody who breaks in ([P60](P60-a-talker-who-broke-in-was-muted.md)).
In this room that made a quarter of another stream, and the leak was -23 dB, where it had been -35. A stream in which it passed a half would miss by the hundreds again.

**Test.** `tests/dsp/test_talkers.py::test_a_short_stream_that_began_under_the_loudspeakers_ends_and_nothing_is_linked_to_it`.
The expected failure is `tests/dsp/test_guard.py::test_a_presenter_whom_the_filter_gives_a_little_to_a_questioner_stays_out_of_their_stream`.

**Cost.** That person's next words open another stream, under another name. If they are spoken over the loudspeakers again, their first second or two are not in it, as with any newcomer.

**Later,** such a stream was made to [carry its microphone until it ends](../replaced/sure-streams.md#what-is-left), since it may be the presenter's double. That makes this bug worse for a real remark of under 2 s: about 2 s of the presenter follow it, with a low `active`.

**That was undone.** Such a stream mutes the presenter again, and 0.4 s after its talker's last word it [ends until its talker speaks](../replaced/paused-streams.md). A presenter whom the filter gives to a questioner can still open a short stream under the questioner's name.

**Since then,** streams [no longer pause](../replaced/paused-streams.md#taken-back), and the tests of pauses have gone with them.
