# G8: The survey took prompt cards for late ones

State: partly fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** The desk's node and one other joined a room of prompt cards. The coordinator dropped every track, and the desk could be told to cut
20 ms early.

**Cause.** Lateness was judged by a median over the newcomers alone, and a desk hears early.

**Fix.** It is judged only if most nodes are new. A node that is over 4 dB clearer than every other, as a desk's is, is left out of the verdict, and then three others must agree with some node.
Of 300 prompt rooms of 4 to 8 nodes, scattered over three halls with a desk, 1 raised the alarm, where 8 did. [N176](N176-a-plain-hall-is-taken-for-late-cards.md)'s fix removes that one, and asks for three nodes in every room.

Of 1,609 starts with 4 to 8 nodes, mostly picked at random from a hall, none raises the alarm, where 27 did.

**Open:** no fix is possible for all such rooms. With no echo and no loss of level, prompt microphones that stand 7 m apart in a line from the talker give the same samples as cards on one table that differ by 20 ms ([G10](G10-missed-card-delays.md)).
`--card-delay-ms 0` on every node avoids the survey.

**Test.** `tests/node/test_card_survey.py::test_the_desks_node_and_another_that_join_a_room_of_prompt_cards_end_no_streams` and
`::test_a_desks_node_and_a_few_scattered_ones_are_not_taken_for_late_cards`. `::test_no_small_room_with_a_desk_is_taken_for_late_cards` now passes.
The expected failure is `::test_prompt_microphones_that_all_stand_seven_metres_apart_are_not_taken_for_late_ones`

**Cost.** Late cards that join a larger room of prompt ones are taken to be prompt. Of 90 small rooms with a desk and late cards, 29 are found, where 43 were.

Splicing only at a measured lag would have kept such a room's streams from jumping. [That attempt failed](../replaced/unsure-streams.md#splices-at-a-measured-lag), in rooms whose cards were late.
