# S2: A mute waits behind TLS greetings from the operator's own address

State: partly fixed

Found by: not recorded; it showed in the benchmark of floods, beside D15's fix.

**How it showed.** In `benchmarks.floods --tls --addresses 0`, volleys made mutes take up to 1.6 s. Under a flood that never pauses, they failed.

**Cause.** Before its handshake a client is only an address, so each of the operator's steps waited in the flood's queue. This happens behind a NAT or
another proxy. It also happens to an address that the proxy has never admitted, if the flood comes from hundreds.

**Fix.** A room's page holds a WebSocket that has been admitted already (`proxy/mute_line.py`). If a mute or a close has no answer within 0.25 s, the mute goes over that,
and waits for no stranger. Any program may hold one. For new connections, every other turn in a queue goes to the newest, which thus passes a volley (`web/turns.py`).
At first, pings kept such a line open after its token was revoked, though it could mute nothing, and it confirmed a mute that an unmute had overtaken. Both are mended.

What is left cannot be mended for an ordinary TLS client that has yet to connect. Take 400 greetings from one address, of which one is the operator's. Until it is answered,
each is as any other: the token comes only after the handshake. So the proxy sees the same whichever it is, and whatever order it takes, in one such history the operator's is last.
A cap on handshakes was tried, and cut off honest clients. For a client that has connected before, an attempt failed. The proxy noted each admitted connection's TLS session, and a greeting that
offered one again passed the queue, once. That worked, on both event loops. But Python 3.11 leaks 1 kB each time that a session's id is read (98 MB in 100,000 reads), and offers no other way to it. Any holder
of a token could then have filled the proxy's memory, and a program that polls would have done so by itself. So it was not kept.

The commands and the Python client now show a **pass** in their first TLS message, as a protocol's name (`passes.py`). It proves, once, a token that the server has admitted since its start, and takes the connection to a queue of its own (`tests/proxy/test_passes.py`).
Sending the token's claims would also serve one that is new to the server, but would show its holder's name to the network. A browser can send neither.

**Test.** `tests/proxy/test_floods.py::test_a_mute_over_a_line_that_is_held_waits_for_no_greeting_from_its_own_address`,
`tests/proxy/test_pages_under_faults.py::test_an_open_page_mutes_the_room_though_no_new_connection_gets_through`. In `tests/proxy/test_floods.py::test_an_operator_does_not_wait_for_a_volley_of_tls_greetings`,
the case `the operator's own and goes on` is expected to fail.

**Cost.** One more connection for each open page of an operator's. A connection in the middle of a queue waits up to twice as long for its first turn, and requests may change
their order ([S13](S13-an-unmute-that-was-held-up.md)). [floods.md](../floods.md) has the figures.
