# I10: With TLS and captions, the proxy stalled every 2 s

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** Frames took up to 178 ms through the proxy, where it was 51.

**Cause.** Each TLS connection read the system's authorities again, for 27 ms, in the loop that copies frames.

**Fix.** They are read once.

**Test.** `tests/proxy/test_connections_out.py::test_the_authorities_are_not_read_again_for_each_connection`

**Cost.** A changed file of authorities needs a restart.
