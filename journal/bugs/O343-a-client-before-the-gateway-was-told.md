# O343: A client heard what followed a missed close

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** A gateway reached neither the proxy nor the archive, and missed a close and the next opening. When the proxy reached it again, a client that came within the first second got what had been said between the two meetings.

**Cause.** The proxy let a client in without telling the gateway, if the latest meeting had only its opening and the archive had all the orders. That gateway had not read the archive.

**Fix.** The proxy skips the telling only if that gateway has had every order that withholds.

**Test.** `tests/life/test_found.py::test_a_gateway_that_missed_a_close_is_told_before_it_serves_a_client_of_the_next_meeting`.

**Cost.** One request for a client that comes before the gateway has the last stop.
