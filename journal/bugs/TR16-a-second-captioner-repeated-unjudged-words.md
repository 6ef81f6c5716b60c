# TR16: A captioner that went on from a dead one repeated its unjudged words

State: partly fixed

Found by: [the soak of corrections](../corrections.md#the-soak), with seed 61002

**How it showed.** A proxy was killed just after the meeting's first line. The transcript then had two nameless lines of that moment, for good: the sentence, and its first 1.3 s. Undoing a correction of one brought back an older correction of the other.

**Cause.** A talker's first words can be on their own stream and on a nameless one, with no head's judgement. Within a run, the first line claims that sound. The next run skipped the first stream's frames, so they claimed nothing.
That is inferred from the lines' runs and times, since the soak kept no sound. A scripted room shows the same.

**Fix.** Unjudged frames that are in an earlier run's line claim their sound, as that line did. Frames that gave no words claim nothing, and another voice in the same moment is still read.

**Cost.** None was measured.

**What stays open.** Seed 61011 had two nameless lines of one moment again, from two runs, after the gateway had been paused for 12 s. That was not traced, and there was no time to try another fix.
A scripted room shows one way: the second run gets the other stream before the one that has the line (`test_nor_does_it_if_the_other_stream_comes_first`, a strict expected failure). Two runs that caption at once can do the same.
A correction of either line empties the other.

**Test.** `tests/proxy/test_readings.py::test_a_second_run_gives_unjudged_words_of_another_stream_only_if_the_first_has_not`
