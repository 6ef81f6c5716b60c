# N3: A stream that began and ended in an outage lacked its first words

State: fixed

Found by: a tester of failover

**How it showed.** A talker spoke from 30 to 48 s, while the gateway was cut off. Their stream was fetched from 33.0 s. With no fault it begins at 29.9 s.

**Cause.** Nodes remembered when such a stream entered the plans, and not how long before that its talker had begun.

**Fix.** They remember both, also on their disks, and the stream begins with its first words as any other does.

**Test.** `tests/gateway/test_outages.py::test_a_talker_who_came_and_went_while_the_gateway_was_away_has_their_first_words`.
The older test of such a talker had demanded that the stream begin after they were found. It now demands that it begin in the 0.8 s before.

**Cost.** One more field in a `Lifetime`.
