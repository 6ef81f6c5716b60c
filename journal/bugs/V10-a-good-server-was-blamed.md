# V10: The alarm blamed the one archive server that worked

State: fixed

Found by: [a trial of the product by its guides](../attacks.md#the-product-as-its-guides-tell), under faults.

**How it showed.** The first of three machines was upgraded before the others. The room's alarm said that all three servers "do not answer", and an export
failed with `SecureConnWantedError()`. One server was well, and the other two answered, but without TLS. A gateway that started with two servers down blamed all three too.

**Cause.** The gateway counted a server as present only after a majority had answered.

**Fix.** It remembers who answered a question that failed, and leaves them out. A server that was expected to speak TLS, and does not, is named as such.

**Test.** `tests/archive/test_real_servers.py::test_a_gateway_that_starts_with_one_good_server_blames_only_the_others`

**Cost.** None.
