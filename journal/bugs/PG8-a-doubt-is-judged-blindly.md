# PG8: A person can judge a doubt only blindly

State: fixed

Found by: a tester of the pages

**How it showed.** After a talker's erasure, each doubt showed only times in UTC and streams' ids: no name, words or sound. Meanwhile the whole
transcript and export were withheld, and a guest who pressed Download was told that it "may have an erased talker's voice".

**Cause.** Only the archive's own token reads withheld sound, and `settle_for_reading` refuses a whole meeting for any doubt.

**Fix.** A doubt names its streams' talkers. Whoever may settle it may hear it, a minute at a time, with **Hear** or `GET M/doubts/ID/audio`, and the access log has that. They could already release it, and then hear it.
A guest is told only that an archivist has yet to decide. The export still waits, since it would lack sound that may be kept.

**Test.** `tests/proxy/test_named_streams.py::test_a_doubt_says_whose_stream_it_is_about` and `test_an_archivist_hears_what_is_in_doubt_and_a_guest_is_not_told_of_it` there.
