# N221: A client with an `audio` token got `saved` for frames that it never had, at each reconnection

State: fixed

Found by: a tester of the clients.

**How it showed.** With real processes, a Python client was away for one meeting. It got 585 `saved` with no frame, and 464 of them again after each later break. That breaks P51.

**Cause.** Nothing stood for the frames that its token may not have, so it never named their streams. [O154](O154-a-tokens-limit-left-a-hole.md) gave it a `gap`.
It then still asked once for the `saved` of those frames, in a stream that it had had a part of.

**Fix.** O154's. And the client's `saved=` passes such a gap once the `saved` before it have come.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_reconnects_gets_no_saved_for_frames_that_its_token_may_not_have`.

**Cost.** None.
