# N27: Clients that shared a token gave up for good after a break in the network

State: fixed

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** Twenty clients with one token lost the proxy for 8 s. Eight of them then ended with an error, that the token had 32 connections already.

**Cause.** The proxy still counted their dead connections. The client took status 429 for a final refusal, and so did the page, which asked for a new token.

**Fix.** A client that has been let in once, or that waits for the server, tries again after a 429. The page says what is wrong, and goes on asking.

**Test.** `tests/proxy/test_access.py::test_a_client_that_has_been_let_in_waits_while_dead_connections_fill_its_tokens_share`,
`tests/proxy/test_pages_under_faults.py::test_a_page_whose_token_has_too_many_connections_for_a_while_comes_back_by_itself`

**Cost.** None.
