# TR8: True repeats were cut as a decoder's loop

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** "Two, two, two, two" became "2-", and all after a repeated sentence was dropped.

**Cause.** `before_a_loop` judged by the tokens alone. Whisper loops because it gets 2 s of silence, and not its window of 30 s.

**Fix.** A final reading with repeats is made again with 8 s of silence, and then in the full window, until the repeats go or two readings agree. Only a reading that never ends is cut. In seven loops on short pieces of real speech, 8 s ended every one. Of four spoken "yes", the three windows gave six, five and four.
Moonshine keeps repeats that end by themselves. Keeping all of those gave words to 7 of 30 mixtures of six voices, where 4 had them. So a reading that is mostly repeats must score over -0.35: spoken ones had -0.04 to -0.22, and babble under -0.5. That gives 4 again. Applause and music gave no words, before or after.

**Cost.** A phrase that loops takes about three times as long, and one with true repeats up to ten times. Drafts are still cut, and are provisional if they stand.

**Test.** `tests/client/test_true_words.py`

**Rerun.** The tester's script no longer showed it, on real processes.
