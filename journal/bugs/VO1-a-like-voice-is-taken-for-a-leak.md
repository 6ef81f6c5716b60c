# VO1: A newcomer who sounds like somebody who is speaking is taken for a leak

State: open

Found by: `tests/audit/test_echoing_room.py::test_in_the_whole_mesh_each_gets_one_stream`, with [the learned choice](../one-learned-choice.md), under which the coordinator sends its guesses.

**How it showed.** The three talkers of that room have one reader's voice, and each turn overlaps the last. With seed 6 the third never got a stream in 40 s, though the tracker had their place from their first turn.

**Cause.** A voice that matches somebody who is speaking elsewhere is weighed as a leak into that track's filter (`Odds.leak`, `Odds.twin`). The match outweighs the tracker, which heard both places at once for seconds, and put their kinship at e^-13.
The guard has no part in it. Before the change the same talker waited 12.6 s, and was then published only because a turn happened to have no voice report. One more kind of datagram drew other losses from the seed.

**Open.** The odds of a leak should fall as the tracker goes on hearing both places. They are among those that are too rare in the lab to be fitted, and a change there needs the guard to be trained and judged again.

**Test.** `tests/dsp/test_talkers.py::test_a_newcomer_who_sounds_like_somebody_who_is_speaking_far_away_gets_a_stream` is an expected failure.
