# W70: Two people whose voices are alike were taken for one

State: partly fixed

Found by: [an independent attack](../attacks.md#identity-and-the-1-db-promise-a-second-time) on F4's fix.

**How it showed.** `Talkers` was given real readers' embeddings, with no room, and a scripted tracker. Of 2,560 pairs within one corpus and age group, six match by over e^3. The eight closest pairs took turns in seats far apart, in 96 short talks.
Six links joined two people, and 282 s of speech went to the other's stream. d13e6eb had no such link, and 168 s. In two minutes the closest pair went through 22 streams. In a script, a neighbour who matched by e^3.2 never got a stream.

**Cause.** [F4](F4-one-voice-becomes-two-people.md)'s fix lowered the match that joins two seated persons from e^8 to e^5, wherever their seats were, and from 1.5 s of speech on. Short voiceprints of two people often score higher than long ones.

**Fix.** It takes e^8 again if the tracker's log odds for the other's seat are under -6, as for 78% of pairs of tracks, or if the other is seated and either has said under 3 s. Those talks now have no wrong link, and 146 s.

**Open:** such pairs as neighbours, at log odds of -3, have 542 s in the wrong stream and one wrong link, where d13e6eb has 396 s and none. From a match of about e^5 one may get no stream. About one reader in ten matches their own voice
no better, so those are also the signs of one person who sways. Three more rules were tried. A bar of e^8 for all gave two of 34 recorded rooms more streams, and one a double for 42 s. Capping the odds of a join broke two tests of one voice at two places.
Joining persons who have taken turns only at better than even odds changed nothing. F4's fix stays, since a double is the commoner, and these are the closest pairs in 300.
Two more attempts failed ([the figures](../fixes.md#the-fifth-batch)). Three changes to the speaker net helped no room. And tracks were never joined if each one's filter had spoken for 1.5 s while the other's was at rest.
With two neighbours made alike in each of 15 rooms, that took wrong links from 11 to 6, but misses from 290 to 324. Two of five real doubles gave the same evidence: it shows two places, and not two people.
The whole net was then [trained on filtered and coded sound](../speaker-net.md), in a small run, and did no better.

**Test.** `tests/dsp/test_talkers.py::test_two_alike_voices_that_take_turns_in_their_own_seats_keep_their_streams`. The rest is
`tests/dsp/test_talkers.py::test_two_neighbours_whose_voices_match_as_one_persons_may_keep_their_streams` (an expected failure).

**Cost.** A double at a far place that matches by under e^8 keeps two streams, which doubt each other. In a replay of 34 recorded rooms, no room's count of streams, links or stream-seconds changed. The paired rooms were played before this change.

**Always asking e^8 was tried again, and failed** ([the figures](../replaced/unsure-streams.md#identity)). It changed none of 15 replayed rooms, and the expected failure still fails, so that bar is not what joins these two.
