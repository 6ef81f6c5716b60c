# TR16: A captioner that went on from a dead one repeated its unjudged words

State: fixed

Found by: [the soak of corrections](../corrections.md#the-soak), with seed 61002

**How it showed.** A proxy was killed just after the meeting's first line. The transcript then had two nameless lines of that moment, for good: the sentence, and its first 1.3 s. Undoing a correction of one brought back an older correction of the other.

**Cause.** A talker's first words can be on their own stream and on a nameless one, with no head's judgement. Within a run, the first line claims that sound. The next run skipped the first stream's frames, so they claimed nothing.
That is inferred from the lines' runs and times, since the soak kept no sound. A scripted room shows the same.

**Fix.** Unjudged frames that are in an earlier run's line claim their sound, as that line did. Frames that gave no words claim nothing, and another voice in the same moment is still read.

**Cost.** None was measured.

**What stayed open.** Seed 61011 had two nameless lines of one moment again, from two runs, after the gateway had been paused for 12 s. That was not traced, and there was no time to try another fix.
A scripted room shows one way: the second run gets the other stream before the one that has the line (`test_nor_does_it_if_the_other_stream_comes_first`). Two runs that caption at once can do the same.
A correction of either line empties the other.

**Test.** `tests/proxy/test_readings.py::test_a_second_run_gives_unjudged_words_of_another_stream_only_if_the_first_has_not`

## The last fix

A live run now knows which earlier lines' frames it has yet to be given. An unjudged frame of such a moment is postponed: it goes into no line and no silence, so it stays unread.
The transcript's own run reads it after the close. That run has every stream in order of capture, so the earlier line claims its sound first.

To hold the phrase until those frames came was the other choice. They may never come, and every later nameless phrase would wait behind it.

Two runs that caption at once know nothing of each other's lines. So a nameless line now records that its run knew of none beside it. Of two such lines of one moment, the later run's counts as provisional: it stands until its sound has been read again beside the other's.
To drop it at once would lose a second person's words if that sound were lost.

**Test.** `test_nor_does_it_if_the_other_stream_comes_first`, unchanged, and the two tests after it, in `tests/proxy/test_readings.py`.

**Cost.** If a second person spoke in that moment, and no head judged it, their words are in the transcript but not on the screens. After two runs at once, the screens can still show both lines.

