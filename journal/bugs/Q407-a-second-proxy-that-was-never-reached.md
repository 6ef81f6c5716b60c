# Q407: A mistyped list of proxies worked until the first one failed

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** In `https://oak:8700,elm:8700` the second address had no TLS. In `oak:8700,8702` it was a host named 8702. `oak elm` and `oak;elm` were one host.

**Cause.** Whatever the URL library took was an address.

**Fix.** An address has no space or semicolon, and is no bare number. If the first has `https://`, the others need a scheme too.

**Test.** `tests/proxy/test_failover.py::test_a_list_whose_second_proxy_would_never_be_reached_is_refused_at_once`.
