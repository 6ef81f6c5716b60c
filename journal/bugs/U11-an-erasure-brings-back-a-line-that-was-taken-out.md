# U11: An erasure brings back words that staff had taken out

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** Staff emptied or corrected a line. Another talker, who had spoken across its edge, was then erased. The rest of the line was read again, and its words were back for searches, exports and guests.

**Cause.** A correction is destroyed with any of its line's sound, since it may repeat the erased words. Nothing then says that the rest was corrected.

**Fix.** Each correction is stored with a marker, which has no words and stays until all of the line's frames are gone. Whatever is later read from any of those frames has the talker that staff gave,
and is emptied if they had changed the words. Staff still see what was heard, and can give it back.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_line_that_staff_took_out_stays_out_when_some_of_its_sound_is_erased`, and `test_lines.py::test_a_lost_lines_marker_empties_what_is_read_again_from_its_frames_and_no_neighbour`.

**Cost.** Nothing tells a mended spelling from a removed name, so the rest of either line waits for staff.
**Format:** a text gains the optional field `is_wordless`. No release has stored texts.
