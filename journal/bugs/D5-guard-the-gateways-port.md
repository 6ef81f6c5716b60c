# D5: With no token, anyone could block a mute or crash a gateway

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** 1,100 idle connections made a mute fail, and the gateway died for lack of files. Paths of 16,000 parts made 59 of 152 frames late.

**Cause.** The gateway's port had none of the proxy's limits.

**Fix.** Both use `web/connections.py`. Strangers have an eighth of the files, the greediest address gives way, and a request is bounded and
checked for its token before it is routed.

**Test.** `tests/proxy/test_floods.py::test_idle_connections_do_not_shut_the_proxy_out_of_a_gateway`,
`tests/proxy/test_floods.py::test_a_gateway_refuses_a_deep_path_before_it_is_routed`

**Cost.** Each head is parsed twice. [floods.md](../floods.md) has the figures.
