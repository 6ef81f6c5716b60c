# PG8: A person can judge a doubt only blindly

State: open

Found by: a tester of the pages

**How it showed.** After a talker's erasure, each doubt showed only times in UTC and streams' ids: no name, words or sound. Meanwhile the whole
transcript and export were withheld, and a guest who pressed Download was told that it "may have an erased talker's voice".

**Cause.** Only the archive's own token reads withheld sound, and `settle_for_reading` refuses a whole meeting for any doubt.

**Next fix.** Not tried. Name each doubt's talkers, let `archive` hear a doubt's clip, and tell a guest only that the meeting is not ready.

**Test.** `tests/proxy/test_named_streams.py::test_a_doubt_says_whose_stream_it_is_about`, a strict expected failure.
