# G8: The survey took prompt cards for late ones

State: partly fixed

**How it showed.** The desk's node and one other joined a room of prompt cards. The coordinator dropped every track, and the desk could be told to cut
20 ms early.

**Cause.** Lateness was judged by a median over the newcomers alone, and a desk hears early.

**Fix.** It is judged only if most nodes are new. **Open:** 6 of 300 rooms of 4 to 8 nodes, scattered over a hall with a desk, still raise the alarm
at their start; none of 400 rooms with no desk did. Leaving out the loudest node made that 2, but of 250 small rooms with late cards it then found 148
and not 184, so it was not kept. Left to try: leave out the node that the tracker has found to be the desk. `--card-delay-ms 0` on every node avoids
the survey.

**Test.** `tests/node/test_card_survey.py::test_the_desks_node_and_another_that_join_a_room_of_prompt_cards_end_no_streams`, and the expected failure
`::test_a_desks_node_and_a_few_scattered_ones_are_not_taken_for_late_cards`

**Cost.** Late cards that join a larger room of prompt ones are taken to be prompt.
