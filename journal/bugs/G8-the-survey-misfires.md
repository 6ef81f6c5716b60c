# G8: The survey took prompt cards for late ones

State: partly fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** The desk's node and one other joined a room of prompt cards. The coordinator dropped every track, and the desk could be told to cut
20 ms early.

**Cause.** Lateness was judged by a median over the newcomers alone, and a desk hears early.

**Fix.** It is judged only if most nodes are new. A node that is over 4 dB clearer than every other, as a desk's is, is left out of the verdict, and then three others must agree with some node.
Of 300 prompt rooms of 4 to 8 nodes, scattered over three halls with a desk, 1 raises the alarm, where 8 did. **Open:** that one. Microphones that are 7 m apart have the lag of cards that differ by 20 ms
([G10](G10-missed-card-delays.md)), so a stricter test misses more late rooms: asking for three nodes in every room found 14 of 60 small late rooms, and not 22, and kept that alarm.
`--card-delay-ms 0` on every node avoids the survey.

**Test.** `tests/node/test_card_survey.py::test_the_desks_node_and_another_that_join_a_room_of_prompt_cards_end_no_streams` and
`::test_a_desks_node_and_a_few_scattered_ones_are_not_taken_for_late_cards`. The expected failure is `::test_no_small_room_with_a_desk_is_taken_for_late_cards`

**Cost.** Late cards that join a larger room of prompt ones are taken to be prompt. Of 90 small rooms with a desk and late cards, 29 are found, where 43 were.
