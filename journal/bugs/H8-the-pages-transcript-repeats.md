# H8: The page's transcript had a takeover's repeat twice

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** The words of up to a second came twice at each takeover.

**Cause.** That reader had no stitcher.

**Fix.** It reads through the same `Stitcher` as the others.

**Test.** `tests/client/test_takeovers.py::test_the_pages_transcript_has_a_takeovers_repeat_once`

**Cost.** None.
