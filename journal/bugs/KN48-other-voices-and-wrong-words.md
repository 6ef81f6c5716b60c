# KN48: Other voices leak in, and one word in seven is wrong

State: open

Found by: the project's own [figures](../../docs/figures.md).

**How it showed.** Other voices leak into a stream at about -30 dB. A lone talker gains 4 dB. Captions have one word in seven wrong, and change words up to 10 s later.

**Cause.** These are the limits of a blind filter and of a recogniser. A frame that the guard cannot vouch for is a bare microphone, as the 1 dB promise demands, and has whoever else is speaking.

**Fix.** None ends them. [purity.md](../replaced/purity.md) and [clear.md](../clear.md) have what lowered them. Under loudspeakers, a stream now [ends between turns](../replaced/paused-streams.md).

**Test.** `tests/lab/test_sound.py::test_other_sound_is_15_db_under_a_talker_in_every_frame_of_their_speech`, an expected failure.

**Since then,** streams [no longer pause](../replaced/paused-streams.md#taken-back), and the tests of pauses have gone with them.
