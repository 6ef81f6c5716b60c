# N176: A large hall of prompt cards is sometimes taken for one of late cards

State: open

Found by: a tester of the attempt at G10, with real processes.

**How it showed.** With no fault, 16 nodes at tables in 22 by 16 m all stored a delay. Over half the frames were then misdated by over 10 ms, the worst by 34, and streams jumped.
The survey alone, in 360 starts of 110 prompt rooms of 16 to 36 nodes and 15 to 30 m, told delays in 19 and ended the streams in 33. In the smallest rooms it told delays in 1 start of 63.

**Cause.** Tables that stand 7 m apart spread the fitted delays as much as cards that differ by 20 ms. [G8](G8-the-survey-misfires.md) is the same with a desk.

**Fix.** None has been tried. A fix is left to try: judge only by the lags within each table, or by lags that stay when the talker changes. `--card-delay-ms 0` on every node avoids the survey.

**Test.** The last case of `tests/node/test_card_survey.py::test_prompt_cards_at_tables_that_stand_far_apart_are_not_taken_for_late_ones` is expected to fail.

**Cost.** None so far.
