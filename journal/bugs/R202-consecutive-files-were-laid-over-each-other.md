# R202: `micmesh separate` laid short consecutive files over each other

State: open

Found by: [an hour of breaking the orders](../breaking-the-orders.md), in its last minutes, with the command itself.

**How it showed.** Four devices each began a second file at the same moment of a simulated meeting of two talkers. With files of 11 s, the second set was placed 5.5 s into the first.
The result was 16.6 s long in place of 22.3, had four talkers, and the command exited with 0. That was one of three scenes with recorded voices; the other two, with files of 11 and 24 s, were put end to end.
With synthetic voices, 23 s became 12.4. No longer files were tried.

**Cause.** Not traced. The two sets share no sound, but have the same seats and similar turns, and were taken to match. Nothing kept two files of one device from having the same time.

**Fix.** None yet.

**Test.** `tests/offline/test_split_recordings.py::test_short_files_that_follow_each_other_are_not_laid_over_each_other` is expected to fail.
