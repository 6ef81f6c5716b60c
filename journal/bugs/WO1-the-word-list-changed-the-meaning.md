# WO1: A word list replaced rightly heard words

State: fixed

Found by: a tester of captions, at 7da82d50

**How it showed.** With Karen and ISA listed, "We aren't liable" became "We Karen liable", and "is a" became "ISA".

**Cause.** `respelt` went by letters alone.

**Fix.** The letters only suggest an entry. The recogniser's model then scores the phrase with it and without, and it is taken only if the sound is against it by under 2.7 nats, or 7 if the letters are the same. Digits never change, nor does a word that contains the entry, as "atypical" does "typical".
With Whisper turbo on eSpeak and on development voices, the false entries scored -3.0 to -24, and all but one were under -6. Most true ones scored -0.1 to -3.6. Two, "Tomasz" heard as "Thomas" and "Zelenko" as "Melenko", scored -7 and -11, and are no longer respelt.
Reading again with the entry as a prompt was tried too: it took "affordable" for "unaffordable", missed "micmesh", and Moonshine has no prompt. Judging commonness with the apostrophe would have left "Australia" to "Austria".

**Cost.** One more pass of the encoder, for a phrase that has a near miss. The limits were chosen on those cases, about 30 in all, and the nearest false one, "hypotension" for "hypertension", is only 0.3 nats away. With a server and no Whisper, only English is respelt.

**Test.** `tests/client/test_true_words.py`. `python -m benchmarks.word_list` counts errors with and without a list ([the figures](WO2-a-rare-word-becomes-a-name.md)).

**Rerun.** The tester's script no longer showed it, on real processes.
