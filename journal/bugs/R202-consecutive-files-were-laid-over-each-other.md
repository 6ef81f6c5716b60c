# R202: `micmesh separate` laid short consecutive files over each other

State: partly fixed

Found by: [an hour of breaking the orders](../breaking-the-orders.md), in its last minutes, with the command itself.

**How it showed.** Four devices each began a second file at the same moment of a simulated meeting of two talkers. With files of 11 s, the second set was placed 5.5 s into the first.
The result was 16.6 s long in place of 22.3, had four talkers, and the command exited with 0. That was one of three scenes with recorded voices; the other two, with files of 11 and 24 s, were put end to end.
With synthetic voices, 23 s became 12.4. No longer files were tried.

**Cause.** Two steps of 2 s with a GCC-PHAT peak of 12 times the mean were enough to place a short file. Loudness proposes the places where one talker's syllables
lie on each other, and two vowels of one voice from one seat then gave peaks of up to 28. One such file drew its whole set after it.

**Fix.** A step now matches only if the phase between the two recordings holds still for longer than a syllable (`offline/coherence.py`). The runs that had misled it
score at most 2.3 standard deviations, and true ones 15 to over 300. The bar is 6 for each step. This also finds faint matches that had no clear peak.

| 160 simulated meetings: two recorded voices, four devices, files of 6, 11 or 24 s | Before | After |
|---|--:|--:|
| Consecutive files were laid over each other | 8 | 0 |
| Otherwise, files of the same time were not joined | 9 | 1, with files of 6 s |

**What is left.** The synthetic scene has another cause: its synthesiser says the same sentences in both files, so the waves do repeat, and score up to 48.
Sound that is played twice, and fills a third of the overlap, still passes for one time. A rule that keeps one device's files apart was not built, since only names
could say which those are: `table1/mic1.wav` and `table1/mic2.wav` look just like `card1/REC1.wav` and `card1/REC2.wav`, and would be put end to end.

**Test.** `tests/offline/test_split_recordings.py::test_short_files_that_follow_each_other_are_not_laid_over_each_other`.
`tests/offline/test_split_recordings.py::test_nor_are_they_if_a_synthesiser_says_the_same_sentences_in_both` is expected to fail.
