# D15: With no token, anyone could make every room 2 s late

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** 480 connections waited, and then all sent at once: bodies in chunks of one byte, or TLS greetings. Frames came up to 1.9 s late.

**Cause.** A connection took its turn before its costly bytes came.

**Fix.** A body is gathered and then takes another turn, and chunks are refused. Every step of a TLS handshake takes a turn too (`web/handshake.py`),
and addresses that have never been admitted share one turn.
A cap on handshakes was tried first. With 16, a burst of honest clients cut each other off; with 32 and a wait, a volley still made 2% of frames late.

**Test.** `tests/proxy/test_floods.py::test_a_body_in_chunks_is_refused_before_it_is_read`,
`tests/proxy/test_floods.py::test_bodies_that_all_end_at_once_are_handled_one_to_a_round_of_the_loop`,
`tests/proxy/test_floods.py::test_a_volley_of_tls_greetings_is_answered_one_to_a_round_of_the_loop`,
`tests/proxy/test_floods.py::test_a_burst_of_honest_tls_clients_do_not_cut_each_other_off`

**Cost.** Chunked requests get 411. A client that shares its address with a flood waits in that flood's queue (S2). [floods.md](../floods.md) has the figures.
