# TN3: In a starved room, both sides of a short split publish

State: open

Found by: a tester of the live path, on real processes

**How it showed.** The nodes lacked processor time, and the room was split for 4 s. Both gateways published for 2 s, and a link with `takeover` repeated up to 2.05 s. That was 6 splits of 6. A room that was not starved repeated at most 0.6 s.

**Cause.** From reading. `Rivalry._may_have_been_replaced` drops `SPLIT_S` in a starved room, and uses the long reach of `ReceiveBuffer`. Two nodes renew the lease meanwhile. The twin has taken over, and calls its frontier sure.

**Left to try.** Take the leader's patience and the twin's certainty from one number. In a starved room the successor is in doubt.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_leader_on_the_small_side_of_a_split_stops_within_a_second_of_its_twins_takeover` is an expected failure.
