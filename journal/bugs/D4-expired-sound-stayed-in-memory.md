# D4: An expired meeting's last minute was served without end

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** With a retention of 0 days the archive was empty, yet two minutes later a client got all 507 frames.

**Cause.** `Recent.erase` left expired sound to the trimming of its memory, which runs only when events come.

**Fix.** It redacts both kinds of tombstone.

**Test.** `tests/gateway/test_deletion.py::test_an_expired_meeting_leaves_the_memory_of_a_gateway_whose_room_is_silent`

**Cost.** None.
