# QC1: Connections to a dead gateway stayed open and silent

State: fixed

Found by: a tester of the core.

**How it showed.** A gateway's machine lost power. Of 30 listeners that only answer pings, 80 ms away, 11 and 2 were not closed, and were still silent 15 s after the gateway was back.

**Cause.** The proxy relied on TCP's keepalive, and Linux sends no probe while data is unacknowledged. A pong that was on its way was repeated for a quarter of an hour.

**Fix.** `probed` also sets `TCP_USER_TIMEOUT`, to the 10 s that the probes take. That serves the proxy and the Python client.

**Cost.** A connection is also given up if its far end takes no data for 10 s, with its buffers full.

**Test.** `tests/client/test_vanished_proxy.py::test_a_connection_with_unacknowledged_data_is_given_up_as_soon_as_a_quiet_one`. It checks the socket's settings. Only the tester's script cuts a real cable.
