# I3: One slow host name shut out all clients, and stopped saving

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** With the first name server silent no client got in. With one machine's name unanswered, other connections failed too.

**Cause.** Each connection looked its name up afresh, within 0.5 or 1.5 s. Abandoned look-ups filled the event loop's few threads.

**Fix.** `names.py` keeps each name's last addresses, and looks it up again in a thread of its own. An address that fails goes behind the name's others.

**Test.** `tests/proxy/test_connections_out.py::test_clients_get_in_though_the_name_server_has_fallen_silent`, `test_a_name_that_nobody_answers_for_keeps_no_other_server_from_being_reached`

**Cost.** After a machine changes its address, the first try goes to the old one. A name's first look-up is still waited for.
