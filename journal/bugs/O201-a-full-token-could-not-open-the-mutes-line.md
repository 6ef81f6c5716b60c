# O201: A token with 32 connections could not open the line for a mute

State: fixed

Found by: a tester, by reading. A developer reproduced it in a test.

**How it showed.** The WebSocket that an operator's page holds for its mute button got 429, though the documents say that muting is never refused for that limit. A mute by POST was not refused.

**Cause.** The limit applies to every GET, and a WebSocket begins with one.

**Fix.** That line has 32 more connections, which no other request can take.

**Test.** `tests/proxy/test_access.py::test_a_token_that_has_all_its_connections_can_still_open_the_line_for_a_mute`.

**Cost.** None.
