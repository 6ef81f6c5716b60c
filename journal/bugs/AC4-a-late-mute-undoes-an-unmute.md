# AC4, AC13: A mute that arrived late withheld or destroyed what followed a later unmute

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** A mute went by a cut-off proxy, and an unmute was then confirmed at the other. When the cut ended, the room was muted and all since
was withheld. If the other proxy had died, 420 frames were destroyed.

**Cause.** A stop ended, and withheld, every order to listen that had not seen it. An unmute of a meeting that seemed open left no fact.

**Fix.** Every unmute is a fact. A stop that surely came first withholds none of its sound (`Meeting.precedes`), and any proxy then orders the room to
listen again. Two stops with one request's key are one order, also where one is carried to another meeting, so the second between the two tries is
erased and is no doubt.

**Cost.** The late stop is still obeyed, so the streams break for a moment: 0.45 s in one run.

**Test.** `tests/life/test_told.py::test_a_mute_that_was_held_up_takes_nothing_from_after_a_later_unmute`,
`tests/life/test_told.py::test_a_mute_that_was_held_up_stands_if_it_came_last`,
`tests/life/test_told.py::test_a_close_that_went_by_a_cut_off_proxy_leaves_nothing_in_doubt`,
`tests/life/test_told.py::test_a_close_that_comes_again_at_a_cut_off_proxy_spares_the_next_meeting`.
