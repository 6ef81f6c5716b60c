# FW4: A word list turns "No one" into a surname

State: fixed

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** With Noone listed, the default recogniser stored "Noone voted against the plan" and "Noone wants to sell the building" (4 of 4 sentences, in 2 runs). With no list both began with "No one". That breaks P171.

**Cause.** It is what remains of WO1. `respelt` (`client/asr/spelling.py`) joins common words that have an entry's letters unless the sound is against that by 7 nats. On the dry sound it was against it by 5.8.

**Fix.** Words that are all common are held to the stricter limit. That costs "mic mesh", which scored -3.6 as "micmesh". The tester's script was not run again.

**Test.** `tests/client/test_joined_words.py`.
