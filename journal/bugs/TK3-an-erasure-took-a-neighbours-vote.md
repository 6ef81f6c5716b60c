# TK3: Erasing a silent talker destroyed her neighbours' remarks

State: fixed

Found by: a tester of the core, on real processes.

**How it showed.** Remarks from 0.7 to 1 m beside her went whole, 5 of 9.

**Cause.** Her head gave them an `active` of 0.12 to 0.6, and each such frame destroyed a second of every stream.

**Fix.** A frame under 0.7 destroys only beside a sure turn, or where nobody else speaks. Over 0.5 it is put to a person ([the decision](../erasing-remarks.md)).

**Test.** `tests/archive/test_moments.py::test_a_head_that_half_takes_a_neighbour_for_its_talker_destroys_none_of_their_speech`. The find's script held, once.

**Cost.** A word that she says over another, and that her head hardly notices, stays in the other streams.
