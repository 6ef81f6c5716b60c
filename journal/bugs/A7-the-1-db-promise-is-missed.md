# A7: The 1 dB promise is missed

State: partly fixed

Found by: the review of 0b20f5c, in its check of the promises.

Also: KN29, WK9, WK43

**How it showed.** In 1 frame of 370 to 730 with no fault, and in 2.4% under the audit's faults.

**Cause.** Part of it cannot be mended. Let two histories give the same microphone signals, with noises n1 and n2 at the reference. The frame is the same in both. The promise in the second keeps it within 1.122 |n2| of
that image, so by the triangle inequality its error in the first is at least |n1| - 2.122 |n2|. Twins in two seats and one person who changes seats are such a pair.

That proof was checked by somebody who did not write it, and **it stands**, with its figures: at most 2.1 dB of gain on a frame that could be 20 dB cleaner. It has three conditions. The frame is plain, the stream
lasts, and it is the same talker's in both histories; degraded frames, a stream for each turn, and streams that are nobody's all escape it. And it is a worst case, which sets no least *rate*. For unlike voices
the second history needs somebody who changes voice as well as seat. So it excuses only the first half second of a turn from another place, before any voice can be known.

**Fix.** The runs of misses in 17 calm rooms were traced. Of 205 misses, 135 were in doubles ([F4](F4-one-voice-becomes-two-people.md), [F6](F6-a-passthrough-can-miss.md)), 24 in streams given to a stranger ([W50](W50-first-words-matched-anybody.md), [W52](W52-a-stream-was-muted-as-it-moved.md)),
and 22 under a filter that had lost its talker ([W51](W51-a-head-muted-a-place-that-the-tracker-heard.md)). The rest come one to four at a time: risks of about 1% that the guard takes, and changes of seat.

Three more causes were traced, in 18 calm rooms and eight under the audit's faults ([the figures](../fixes.md#the-third-batch)).
- A doubt only opened a stream that was at rest. In a pause, or while another person spoke from its seat, it multiplied a tiny risk by five, and the frame was filtered. That was 17 misses in two runs of one change of seats. It now adds 10% to the risk.
- A head that had not heard its talker muted loud sound at risks of up to 4.8%, for fear of leaks that it could not judge. That was seven misses in a row in one room. It now stops at 1.2%, for the first second that it lets in ([O130](O130-a-new-head-let-in-every-amplified-voice.md)).
- One faint hearing, to which the association net gave odds of e^2 to e^4, made a track leap, and every filter forget it. That now takes two hearings.

**Most long runs of muted misses under faults are not a stream that is muted while its own talker speaks.** Four were traced, with 110 misses ([the figures](../fixes.md#the-fourth-batch)). Each is a successor in which the head never hears its talker.
Its only sound is fallbacks and an opened rest, in one case a single frame at a neighbour's first word. If that makes it the neighbour's, each silent frame in the neighbour's turn is a miss.
**The two judges differ in when it does** ([N291](N291-two-judges-of-whose-a-stream-is.md)). For the audit one leaked frame is enough. `micmesh check` counts the silent frames too, and so needs a leak that lasts.
Seed 880001's storm was judged by `micmesh check`, and none of its three worst streams is a case of one frame:
- 20 misses are of a real leak: 82 undegraded passthroughs, which are 5.2 s and 73% of the stream's energy. Less its rightful fallbacks, it is still 61% the neighbour's.
- 30 are the measure's own doing: 186 fallbacks are 99% of the energy. The stream's link is plain, so the excuse for a takeover's fallbacks does not apply.
- 10 more, 8 of them in a row, are real: that stream was muted in its own talker's turn.

To escape that, a rest would have to stay shut at every doubtful onset, or stay open once it had opened. The first misses real onsets, and the second makes the stream the neighbour's in earnest. The checks are as they were, and these misses count.
Panel 6136's 45 are alike: a new stream's backfill has the amplified presenter, and is 57% of its sound.

**A better guard** was then built for the longest runs, in which another voice had outweighed a stream's own talker. [purity.md](../replaced/purity.md) has it. In 19 fresh rooms it lowered the leak and not the misses: 617 against 603, of which 539 were in two panels ([P60](P60-a-talker-who-broke-in-was-muted.md), [P61](P61-neighbours-behind-a-roving-microphone.md)).
It does not help a talker who has two streams, of which the filter feeds one, nor a stream whose backfill is mostly a neighbour with no loudspeakers.

**Open, under the hand rules:** those two; the first half second after a change of seats; doubles behind loudspeakers, for which no doubt is listed; an onset in a head's spell of loss; a head that has just taken over under overload, and loses its talker for a second (13 misses in seed 880001, not reproduced); and the risks that the guard takes.
Two attempts on the doubles failed ([the figures](../fixes.md#the-fifth-batch)). The association net was trained further on rooms with loudspeakers or few nodes: in 11 others it had 31 doubles for 37, but lost 0.3 dB.
That was with 21 rooms, where its first training had some 400. And the worst run in a replay of 21 rooms, 51 of their 109 misses, was a double that was born of half a second behind a roving microphone, and so had too short a voiceprint to doubt anything.
Letting such a voiceprint doubt saved no miss. At shorter odds it saved 22, all in that stream, for 15% more intrusion over all rooms. The risks have a price: in a replay of 19 rooms, `--caution 2.25` saved 9 misses of 89 for 0.3 dB.

**Test.** `tests/node/test_guessing_head.py::test_a_stream_carries_its_microphone_while_its_person_speaks_at_another_track`, `tests/dsp/test_choice.py`, `tests/node/test_spent_streams.py`,
and `tests/dsp/test_tracker.py::test_a_track_leaps_to_another_place_only_once_that_has_been_heard_twice`.
`tests/audit/test_changed_seats.py::test_the_same_recording_keeps_the_1_db_promise_as_twins_and_as_one_person_who_changes_seats` (an expected failure): one recording has 0 misses as twins, and 27 as one person, where it had 85.
Two tests of `tests/dsp/test_choice.py` keep the hand rules' bounds on silence. Four of their cases were expected failures until [DB3](DB3-muted-for-purity.md).

**Cost.** [The paired rooms](../fixes.md#the-second-batch) have the figures.

**Later,** streams were made to [mute only while they are sure of their talkers](../replaced/sure-streams.md), which also traces KN29. In 60 fresh rooms misses went only from 594 to 568. That page lists the kinds that are left.

**Later still,** a stream that can be neither silent nor open [ends until its talker speaks](../replaced/paused-streams.md). That holds under loudspeakers. In 60 fresh rooms misses went from 696 to 348, which is about 1 frame in 500. That page has the kinds that are left, with what was tried for each.
The pauses were [taken back](../replaced/paused-streams.md#taken-back), and the changes to the guard stay.

**Then** [a stream that had to mute a doubt ended](../replaced/unsure-streams.md). So did one that [a louder neighbour would outweigh](../replaced/unsure-streams.md#a-louder-neighbour), which took one room from 1,019 misses to 149, at no cost in gain.

**Now** [one learned choice](../one-learned-choice.md) replaces all those rules, and [a stream that is spent ends](../spent-streams.md). In 27 fresh rooms it missed 132 times against 1,101, which is 1 frame in 600.
By the checker, 87 of those are of identity, 28 the filter's and 17 silenced. In replays most are the first words from another track, or from none. The long runs that are left come of a jam under loudspeakers, whose fallbacks no head counts, and of first words that were another's.

**Since then** [a stream's sound is counted where it is published](../the-purse.md). That page ends with the misses that are left, by kind.
