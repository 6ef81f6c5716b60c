# A7: The 1 dB promise is missed

State: open

Found by: the review of 0b20f5c, in its check of the promises.

**How it showed.** In 1 frame of 370 to 730 with no fault, and in 2.4% under the audit's faults.

**Cause.** Part of it cannot be mended. Let two histories give the same microphone signals, with noises n1 and n2 at the reference. The frame is the same in both. The promise in the second keeps it within 1.122 |n2| of
that image, so by the triangle inequality its error in the first is at least |n1| - 2.122 |n2|. Twins in two seats and one person who changes seats are such a pair.

That proof was checked by somebody who did not write it, and **it stands**, with its figures: at most 2.1 dB of gain on a frame that could be 20 dB cleaner. It has three conditions. The frame is plain, the stream
lasts, and it is the same talker's in both histories; degraded frames, a stream for each turn, and streams that are nobody's all escape it. And it is a worst case, which sets no least *rate*. For unlike voices
the second history needs somebody who changes voice as well as seat. So it excuses only the first half second of a turn from another place, before any voice can be known.

**Fix.** The runs of misses in 17 calm rooms were traced. Of 205 misses, 135 were in doubles ([F4](F4-one-voice-becomes-two-people.md), [F6](F6-a-passthrough-can-miss.md)), 24 in streams given to a stranger ([W50](W50-first-words-matched-anybody.md), [W52](W52-a-stream-was-muted-as-it-moved.md)),
and 22 under a filter that had lost its talker ([W51](W51-a-head-muted-a-place-that-the-tracker-heard.md)). The rest come one to four at a time: risks of about 1% that the guard takes, and changes of seat.

One cause under faults was traced and not mended. With half the nodes dead, or one faint hearing, the association net gives a wrong track odds of e^2 to e^4, and the track leaps to another talker. Its stream then has two people.
Taking 60% of the nodes from three other rooms did not bring that about. Left to try: no leap on one hearing, and training the net on rooms of a dozen nodes.

**Test.** `tests/audit/test_changed_seats.py::test_the_same_recording_keeps_the_1_db_promise_as_twins_and_as_one_person_who_changes_seats` (an expected failure): one recording has 0 misses as twins, and 27 as one person, where it had 85.

**Cost.** [The paired rooms](../fixes.md#the-second-batch) have the figures.
