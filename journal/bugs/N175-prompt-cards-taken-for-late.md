# N175: An attempt at G10 took prompt cards in a hall for late ones

State: fixed

Found by: a tester of that attempt, with real processes.

**How it showed.** With no fault, 16 nodes at tables in 22 by 16 m were all told that they were late. Every stream ended, frames were misdated by up to 35 ms, and the room gained -3.6 dB in place of 5.6.

**Cause.** The survey listened for longer while in doubt. Sound's travel between tables then spread the fitted delays as much as late cards do.

**Fix.** The attempt is undone. Of 24 other such halls, 4 were wrongly told of delays with it, and none without.

**Test.** `tests/node/test_card_survey.py::test_prompt_cards_at_tables_that_stand_far_apart_are_not_taken_for_late_ones`

**Cost.** [G10](G10-missed-card-delays.md) is as it was.
