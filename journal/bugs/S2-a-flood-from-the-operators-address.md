# S2: A mute waits behind TLS greetings from the operator's own address

State: partly fixed

**How it showed.** In `benchmarks.floods --tls --addresses 0`, volleys made mutes take up to 1.6 s. Under a flood that never pauses, they failed.

**Cause.** Before its handshake a client is only an address, so each of the operator's steps waited in the flood's queue. This happens behind a NAT or
another proxy. It also happens to an address that the proxy has never admitted, if the flood comes from hundreds.

**Fix.** In each queue every other turn goes to the newest connection, which thus passes a volley. The rest go to the oldest, so that none waits
twice (`web/turns.py`). A client that has gone gives up its seat at once. A cap on handshakes was tried too, and cut off honest clients.

Still open: while such a flood goes on connecting, a mute takes 3 to 4 s. It fails if the flood holds over 512 connections from the operator's address.
No order of turns can mend that, since a flood can send just what an operator does. Left to try: orders over a connection that is already admitted.

**Test.** `tests/proxy/test_floods.py::test_an_operator_does_not_wait_for_a_volley_of_tls_greetings`. Its case `the operator's own and goes on` is expected to fail.

**Cost.** A connection in the middle of a queue waits up to twice as long for its first turn, and requests may change their order ([S13](S13-an-unmute-that-was-held-up.md)).
[floods.md](../floods.md) has the figures.
