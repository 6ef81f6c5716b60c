# Q6: Erasing a talker took another's word between two holes

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, an erasure destroyed a fifth of a second of other people's speech, a minute away from
anything that the talker said.

**Cause.** Moments with no saved sound are erased too, and all moments within half a second of each other were joined.

**Fix.** Only the talker's own speech is joined.

**Test.** `tests/archive/test_moments.py::test_a_word_of_another_between_two_holes_is_no_speech_of_the_talkers`

**Cost.** A few more tombstones where the archive has many small holes.
