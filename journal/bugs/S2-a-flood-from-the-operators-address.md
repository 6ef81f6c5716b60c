# S2: A mute waits behind TLS greetings from the operator's own address

State: open

**How it showed.** In `benchmarks.floods --tls --addresses 0`, mutes took up to 1.6 s. No frame was late, and no mute failed.

**Cause.** Before its handshake a client is only an address, so the operator's steps wait in the flood's queue. This happens behind a NAT or
another proxy. It also happens to an address that the proxy has never admitted, if the flood comes from hundreds.

**Fix.** A cap on handshakes was tried, and cut off honest clients. The wait is bounded by the 512 seats for strangers. Left to try: serve the
newest of an address's greetings first, or let the page send its orders over a connection that is already admitted.

**Test.** `tests/proxy/test_floods.py::test_an_operator_does_not_wait_for_a_volley_of_tls_greetings[the operator's own]`

**Cost.** None yet.
