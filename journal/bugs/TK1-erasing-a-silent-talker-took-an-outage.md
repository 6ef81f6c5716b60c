# TK1: Erasing a silent talker destroyed what others said in an outage

State: fixed

Found by: a second reader, from the code; a tester of the core, on real processes.

**How it showed.** The radio dropped out for 4 s while only Bob spoke. Erasing Ada destroyed 4 s of his words.

**Cause.** Since [SP4](SP4-a-dropout-muted-a-vote.md), a frame that no head judged has an `active` of 0.5 in every stream. The search took 0.1 and more for speech.

**Fix.** Only a judgement destroys. An unjudged run of 0.3 s or more is withheld for a person, and a shorter one counts for nothing.

**Test.** `tests/proxy/test_erasing_remarks.py::test_what_another_says_while_nobody_judges_a_silent_talker_is_not_destroyed`. The find's script held with two seeds, and so did its control.

**Cost.** Each outage in a meeting is one doubt when a talker is erased.
