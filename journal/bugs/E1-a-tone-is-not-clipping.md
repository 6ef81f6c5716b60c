# E1: A tone of 3 s turned the room's filtering off for five minutes

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** After an alarm or a howl, all 12 nodes were called faulty, and most stayed so for 315 s.

**Cause.** A steady tone is flat-topped and has one peak, which is how clipping is known.

**Fix.** A block with 97% of its power in two neighbouring bands is a tone, and does not count. Nor does a moment at which most nodes are flat-topped,
as when an alarm does clip them all.

An alarm that clips a few nodes, and that most others do not hear, cannot be told from too high a gain while it lasts. So those few are set aside, and taken back 5 s after they last clipped.
One that clips again within ten minutes is left out for 30 s, and then for five minutes. An earlier attempt failed: counting no clipping while most nodes hear a tone changed nothing,
since a tone that they hear is flat-topped, and so counts as the room's already.

**Test.** `tests/node/test_places.py::test_an_alarm_breaks_no_microphone_that_it_reaches`
A node that goes on clipping has `::test_a_node_that_clips_again_after_it_was_taken_back_is_left_out_for_longer`. An alarm that all hear has `::test_an_alarm_that_all_hear_breaks_none_of_the_few_microphones_that_it_clips`.

**Cost.** A room in which most nodes always clip together gets no alarm. A node whose gain is too high is let back in twice. In two rooms of 18 nodes of which 3 clip (seeds 401 and 402, 60 s),
gain went from 13.77 to 13.74 dB and from 14.05 to 13.82, and no promise was broken.
