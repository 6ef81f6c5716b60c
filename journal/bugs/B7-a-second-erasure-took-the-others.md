# B7: A second erasure of a talker took the others' speech

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** A talker was erased twice, and a takeover gave them a new stream while the second order was pending. Another
talker lost 290 of 535 frames.

**Cause.** The search began at the meeting's start, where the talker's frames were gone, and took their absence for speech. A
restored folder that had forgotten the first order did the same.

**Fix.** A new stream joins the pending search. And the search reads the archive's tombstones: where the talker's frames have
been erased, their absence shows nothing.

**Test.** `tests/proxy/test_destroying.py::test_erasing_a_talker_again_takes_nothing_for_the_frames_that_went_the_first_time`

**Cost.** None.
