# J14: A phone whose connection had died looked like a silent room

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** Behind a frozen server, the page had noticed nothing after 70 s.

**Cause.** The feed had no heartbeat, and a browser cannot ping.

**Fix.** The proxy itself sends `{}` after 2 s of quiet, so that the attendees' process cannot vouch for a frozen proxy. After 7 s of
silence the page says that the connection is lost, and reconnects.

**Test.** `tests/proxy/test_pages_under_faults.py::test_a_phone_whose_connection_has_died_unannounced_says_so`,
`tests/proxy/test_attendee.py::test_a_quiet_feed_has_a_heartbeat`

**Cost.** About 0.6 kbps for each reader in a quiet room, by arithmetic. Real phones were not tried.
