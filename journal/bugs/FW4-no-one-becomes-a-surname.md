# FW4: A word list turns "No one" into a surname

State: open

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** With Noone listed, the default recogniser stored "Noone voted against the plan" and "Noone wants to sell the building" (4 of 4 sentences, in 2 runs). With no list both began with "No one". That breaks P171.

**Cause.** It is what remains of WO1. `respelt` (`client/asr/spelling.py`) joins common words that have an entry's letters unless the sound is against that by 7 nats. On the dry sound it was against it by 5.8.

**The fix to try.** Hold words that are all common to `_MOST_DOUBT`. See that "mic mesh" still becomes "micmesh".

**Test.** `tests/client/test_joined_words.py`, as a strict expected failure.
