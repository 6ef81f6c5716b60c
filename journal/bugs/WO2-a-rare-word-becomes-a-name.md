# WO2: A rare word can still become a listed name

State: partly fixed

Found by: `benchmarks.word_list`, with Moonshine, at 220ce3b6

**How it showed.** In 4,904 words, 200 absent names raised the errors from 251 to 252: "grate" became "Grace". A list of the words that were said lowered them to 243.

**Cause.** The first guess was that an entry is taken though the sound is up to 15 to 1 against it. That was wrong for this case: the judge had the sound 2,400 to 1 *for* "Grace".
Moonshine's judge split a text into its longest pieces, and the model knows only the split by byte-pair merges. So a word of several pieces could score far too low.

**Fix.** The judge splits by those merges. That alone turned "hypotension" into "hypertension", at 1.15 nats against, so Moonshine's scores are weighted to make its limit 1 nat. On the same readings:

| Speech | List | Before | Merges | And the weight |
|---|---|---|---|---|
| 4,904 words of LibriSpeech, with 248 errors | 200 absent names: errors, and words replaced | 249, 2 | 248, 0 | 248, 0 |
| | Its rare words: errors | 241 | 238 | 243 |
| 21,444 words of development speech, with 6,794 errors | 200 absent names: errors, and words replaced | 6,794, 15 | 6,794, 3 | 6,794, 0 |
| | Its rare words: errors | 6,778 | 6,780 | 6,794 |

**What is left.** Whisper still takes an entry at up to 15 to 1 against. In those 4,904 words it made 199 errors with no list, 199 with the absent names, and 193 with the rare words (399e0e6e, one run). That is half an hour of speech. Moonshine's margin is thin, and was chosen on the tests: "Geoffrey" for "Jeffrey" is at 0.88.
No limit parts wrong from right: in the development speech, three wrong ones are at 1.2 to 2.0, and eight right ones at 1.3 to 2.6.

**Cost.** With Moonshine a list puts fewer errors right: 5 in place of 7, and in the development speech, much of it accented, none in place of 16.

**Test.** `tests/client/test_true_words.py`: "liver" and "Julie" stay beside "Oliver" and "Julia". What is left is a strict expected failure there, with a scripted judge.
