# U5: The export of a span had words from outside it

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** The transcript for `archive export --start --stop` had the whole of each stored line that the span cut: up to 10 s of words on each side whose sound had been left out.

**Cause.** Stored lines were chosen by overlap.

**Fix.** A line that reaches over 0.25 s out of the span keeps only its words within it. Reading its sound again would have brought back words that staff had corrected.

**Test.** `tests/proxy/test_second_thoughts.py::test_the_transcript_of_a_span_has_no_words_from_outside_it`.

**Cost.** A corrected line's words have no times, so its cut is an estimate. In a script without spaces it is dropped whole.
