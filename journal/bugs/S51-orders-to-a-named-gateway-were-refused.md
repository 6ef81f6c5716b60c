# S51: A gateway with no token, reached by a name, served clients and refused every order

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** With the machine's own name in the gateway's URL, listeners got in, and each mute was answered with 503.

**Cause.** Such a gateway answers only requests that are addressed to loopback. Listeners' requests were, and the proxy's own had the name.

**Fix.** Both are addressed to `localhost`.

**Test.** `tests/proxy/test_connections_out.py::test_a_gateway_with_no_token_takes_a_mute_under_any_name_of_this_machine`.

**Cost.** None.
