# U11: An erasure brings back words that staff had taken out

State: open

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** Staff emptied or corrected a line. Another talker, who had spoken across its edge, was then erased. The rest of the line was read again, and its words were back for searches, exports and guests.

**Cause.** A correction is destroyed with any of its line's sound, since it may repeat the erased words. Nothing then says that the rest was corrected.

**Fix.** None yet. It needs a mark with no words that outlasts the line, and that applies to whatever is later read from the same frames. Until then, read a shared transcript again after an erasure, and use `archive delete` for words that must not come back.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_line_that_staff_took_out_stays_out_when_some_of_its_sound_is_erased`, an expected failure.
