# KN9: A client that resumes while an erasure waits gets no live sound

State: open

Found by: [the independent check of the promises](../promise-checks.md), with seeds 930001 and 950001.

This is also the rest of KN11.

**How it showed.** While an erasure waited for the archive, clients that lacked over 11 s were closed with 1013 again and again. Live clients get `unsure` gaps for sound that is fetched meanwhile, and must ask again for what the search spares.

**Cause.** A stream comes in order, and its past is withheld until it has been searched. So its present can follow only a gap, which would lose the client the frames that are spared.

**No fix was built.** The gateway would have to begin new streams at each erasure, and the feed would have to keep the old ones owed. With `from=` alone, the new streams' frames would then hide that the client lacks the old. The wait costs only time, and that would cost a right answer.

**Test.** `tests/gateway/test_open_waits.py::test_a_client_that_resumes_during_a_search_gets_live_sound` is an expected failure.
