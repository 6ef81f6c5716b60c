# D15: With no token, anyone could make every room 2 s late

State: fixed

**How it showed.** 480 connections waited, and then all sent at once: bodies in chunks of one byte, or TLS greetings. Frames came up to 1.9 s late.

**Cause.** A connection took its turn before its costly bytes came.

**Fix.** A body is gathered and then takes another turn, and chunks are refused. At most 32 handshakes are under way. A first fix let each
newcomer push out the oldest, so a burst of honest clients cut each other off. Now a newcomer waits until that one has had 0.1 s, unless
another address hoards the seats.

**Test.** `tests/proxy/test_floods.py::test_a_body_in_chunks_is_refused_before_it_is_read`,
`tests/proxy/test_floods.py::test_bodies_that_all_end_at_once_are_handled_one_to_a_round_of_the_loop`,
`tests/proxy/test_floods.py::test_of_a_volley_of_tls_greetings_only_a_few_are_answered_in_a_round_of_the_loop`,
`tests/proxy/test_floods.py::test_a_burst_of_honest_tls_clients_do_not_cut_each_other_off`

**Cost.** Chunked requests get 411. A client that shares its address with a flood waits in that flood's queue. [floods.md](../floods.md) has the figures.
