# I5, J4: A client that cannot ping waited for ever on a gateway that had lost power

State: fixed

Found by: the review of 0b20f5c, in its parts on a deployed venue and on outputs.

**How it showed.** The gateway had long been back and the status looked well, but the page's sound and levels never returned.

**Cause.** A machine that loses power closes nothing, and the proxy only copied bytes.

**Fix.** The proxy probes a quiet connection with TCP keepalive, and closes the client's when that fails.

**Test.** `tests/proxy/test_connections_out.py::test_a_client_that_cannot_ping_is_let_go_when_its_gateway_has_lost_power`

**Cost.** A probe every 2 s on a quiet connection. A path that is dead for 10 s closes its connections. A client must still ping to notice that the proxy's own machine has gone.
