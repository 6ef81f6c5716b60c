# D7: A mute was confirmed by 0 of 0 nodes

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** A gateway was started with its key and no roster. The page said "Muted" while all five nodes recorded.

**Cause.** A mute counted as confirmed when no member had failed to confirm it.

**Fix.** A gateway that knows no node confirms nothing.

**Test.** `tests/proxy/test_missed_mutes.py::test_a_gateway_that_has_lost_its_roster_confirms_no_mute`.

**Cost.** A mute in a room with no nodes is never confirmed.
