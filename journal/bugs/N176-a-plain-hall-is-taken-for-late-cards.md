# N176: A large hall of prompt cards is sometimes taken for one of late cards

State: fixed

Found by: a tester of the attempt at G10, with real processes.

**How it showed.** With no fault, 16 nodes at tables in 22 by 16 m all stored a delay. Over half the frames were then misdated by over 10 ms, the worst by 34, and streams jumped.
The survey alone, in 360 starts of 110 prompt rooms of 16 to 36 nodes and 15 to 30 m, told delays in 19 and ended the streams in 33. In the smallest rooms it told delays in 1 start of 63.

**Cause.** Tables that stand 7 m apart spread the fitted delays as much as cards that differ by 20 ms. [G8](G8-the-survey-misfires.md) is the same with a desk.

**Fix.** Two things tell travel from delay. Prompt neighbours agree with hardly any lag, wherever the other tables stand. And travel makes a sound fainter as well as later.
So cards are taken for late only if under 45% of the best agreement lies within 3 ms, lags do not follow faintness, and three nodes agree with some other.
The limits were chosen on 497 rooms, most of them halls of 15 to 32 m, and then tried on 187 more halls. This is the survey alone; large is over 8 nodes.

| Starts in which delays were told (or streams ended) | Starts | Before | After |
|---|--:|--:|--:|
| Prompt cards, the 497 rooms | 1,700 | 44 (74) | 0 (0) |
| Prompt cards, the 187 new halls | 561 | 18 (38) | 0 (0) |
| Up to 80 ms late, large rooms | 1,167 | 1,089 | 1,025 |
| Up to 80 ms late, small ones | 472 | 280 | 241 |
| Up to 45 ms late, large rooms | 1,167 | 655 | 524 |
| Up to 45 ms late, small ones | 473 | 133 | 89 |

**Test.** `tests/node/test_card_survey.py::test_prompt_cards_at_tables_that_stand_far_apart_are_not_taken_for_late_ones`

**Cost.** [G10](G10-missed-card-delays.md) is worse, as the table shows: of large rooms whose cards are up to 80 ms late, 12% are missed, where 7% were.
