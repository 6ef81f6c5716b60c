# WO2: A rare word can still become a listed name

State: open

Found by: `benchmarks.word_list`, with Moonshine, at 220ce3b6

**How it showed.** In 4,904 words, 200 absent names raised the errors from 251 to 252: "grate" became "Grace". A list of the words that were said lowered them to 243.

**Cause.** A model doubts any rare spelling, so an entry is taken though the sound is up to 15 to 1 against it.

**The fix to try.** Allow less doubt for an entry that is itself a common word to the model, and choose that on other speech. None has been tried.

**Test.** `tests/client/test_true_words.py`, as a strict expected failure, with a scripted judge.
