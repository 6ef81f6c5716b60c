# L1: In an echoing hall, people who sit still lose their streams

State: partly fixed

Found by: the review of 0b20f5c, as a lead; which part of it was not recorded.

**How it showed.** In a hall of 21 by 14 m, with six still talkers, streams ended whenever somebody else began, so each return was late.

**Cause.** Two neighbours who are far from every node came to share one track, and a track feeds one stream. Run offline, 3 of 25 such halls had that. In two, the tracker
merged two tracks by place alone, though their voices were known to differ. In the third, the second talker never got a track. No commit was bisected; a0810fc,
which adds to the odds that far talkers are one, is the suspect.

**Fix.** Two tracks whose whole voiceprints differ are never merged. The two halls went from 9 and 8 streams to 6 and 7, for six talkers. The other 23 had no such merge.
As a whole mesh, the hall that first showed it now has no change of stream, where it had five, and its worst talker gains 7.8 dB, not -9.7.

A track was then split whenever a second person took it, with the true talker standing in for the voice, and the two halves were kept from merging. That failed. In four rooms with nodes at one end,
tracks changed hands 23 times, against 26, and 26 people had 38 tracks, against 21. The tracker cannot tell which half a hearing belongs to, which is why they shared one.
In six more halls the tracker alone had no track change hands twice. In the three of those where the presenter walks twice, it found one more track for each walk, and no other.

Now the silent neighbour keeps their stream, which waits, and carries its microphone at each turn until the voice is known. [shared-places.md](../shared-places.md) has the figures.

**Open:** the filter has one source for both, so their gain is low, and one is muted while both speak. Halls with walkers miss the 1 dB promise no less than before, and some gain under 4 dB.
A speaker net that was [trained on filtered and coded sound](../speaker-net.md) did not help.

**Test.** `tests/dsp/test_tracker.py::test_two_tracks_whose_voices_differ_are_not_joined_though_they_sound_as_one_place`.
`tests/dsp/test_talkers.py::test_two_neighbours_whom_the_tracker_hears_as_one_place_each_keep_their_stream`, and `tests/node/test_waiting.py`.
The expected failure is `tests/dsp/test_talkers.py::test_nor_is_one_who_speaks_much_more_softly_than_the_other`.

**Cost.** The stream of somebody who has left stays open, and silent, if another walks to their very place, and for 5 minutes if a stranger takes their seat.

**Later,** whoever shares a place was doubted until a segment is unlike *their* voice, and not merely more like the other's. `tests/dsp/test_talkers.py::test_one_who_shares_a_place_is_not_ruled_out_while_both_speak` now passes.
Six replayed rooms had 19 misses for 30, and 9% more intrusion ([the figures](../replaced/unsure-streams.md#identity)). A much softer voice is still muted. Doubting always would pass it, but lets in every turn of the other's, and saved no more misses.
