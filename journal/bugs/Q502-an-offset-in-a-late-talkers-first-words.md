# Q502: `separate` left a recorder's offset in the first words of a talker who was found late

State: fixed

Found by: [trying to break the fast room](../breaking-the-fast-room.md).

**How it showed.** With a DC offset on every microphone, one talker's voice began with a second of that offset, and then stepped to zero. That was so at b0bde145 too.

**Cause.** A talker whom the rehearsal did not meet gets the two seconds before they were found from their nearest microphone. Frames are high-passed, and those seconds were not.

**Fix.** They go through the high-pass filter of a passthrough.

**Test.** `tests/offline/test_library.py::test_a_recorders_offset_is_not_in_the_first_words_of_a_talker_who_is_found_late`.

**What remains.** An offset is still a step where a recording begins or ends: one of 0.02 left a click of 0.007 there. By the code, stretches with too few microphones to separate keep their offset too.
