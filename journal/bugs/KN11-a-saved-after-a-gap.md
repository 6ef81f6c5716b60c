# KN11: A client got `saved` for frames that it had had a gap for

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seed 580003.

This is the part of KN11 that broke P5 and P77.

**How it showed.** 15 frames were captured in the last 0.2 s before an erasure that had to wait for the archive. Live clients got a `deleted` gap for them, reconnected, and got their `saved`.

**Cause.** Only the connection that had sent a gap left its `saved` out. While a search is under way, other `saved` must go on, since the client may have those frames.

**Fix.** A withheld frame that was published after the span that withholds it was never given to anybody. So its `saved` goes to nobody either, for as long as it is withheld. Holding every `saved` until the search ends would have stopped them for as long as a server is dead.

**Cost.** If a gateway learned of the erasure late, a client that resumes during the search gets no `saved` for the few frames around the order, though it had them.

**Since then** such frames [get no gap at all](KN9-no-live-sound-during-a-search.md), and this rule and its cost are gone.

**Test.** `tests/gateway/test_door.py::test_a_client_that_resumes_while_an_erasure_waits_gets_no_gap_and_later_all_that_is_spared`.
