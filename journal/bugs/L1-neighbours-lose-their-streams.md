# L1: In an echoing hall, people who sit still lose their streams

State: partly fixed

**How it showed.** In a hall of 21 by 14 m, with six still talkers, streams ended whenever somebody else began, so each return was late.

**Cause.** Two neighbours who are far from every node came to share one track, and a track feeds one stream. Run offline, 3 of 25 such halls had that. In two, the tracker
merged two tracks by place alone, though their voices were known to differ. In the third, the second talker never got a track. No commit was bisected; a0810fc,
which adds to the odds that far talkers are one, is the suspect.

**Fix.** Two tracks whose whole voiceprints differ are never merged. The two halls went from 9 and 8 streams to 6 and 7, for six talkers. The other 23 had no such merge.
As a whole mesh, the hall that first showed it now has no change of stream, where it had five, and its worst talker gains 7.8 dB, not -9.7.
Not tried yet: to give a track of their own to a stranger who takes turns with its holder, or to let the silent one keep a stream. No hall had a presenter who walks.

**Test.** `tests/dsp/test_tracker.py::test_two_tracks_whose_voices_differ_are_not_joined_though_they_sound_as_one_place`. The rest is
`tests/dsp/test_talkers.py::test_two_neighbours_whom_the_tracker_hears_as_one_place_each_keep_their_stream` (an expected failure).

**Cost.** The stream of somebody who has left stays open, and silent, if another walks to their very place.
