# U4: Undoing a correction lost its line

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** A line was corrected, the meeting was transcribed again, and the correction was undone. The line was gone, and the transcript was called whole for as long as the proxy kept it in memory.

**Cause.** A proxy looked for unread sound only when the archive had changed. Giving up a line makes its sound unread too, also when another proxy does it.

**Fix.** A transcript is complete for the archive's extents and for the lines that were given up by then.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_correction_that_is_undone_after_transcribing_again_leaves_a_line`.

**Cost.** A second proxy that is asked while the first transcribes again reads the sound too. One reading is kept.
