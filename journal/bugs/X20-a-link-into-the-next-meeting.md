# X20: A gateway that was away at a close links a talker into the next meeting

State: open

**How it showed.** In a stubbed room, the gateway was dead for 1 s, in which the meeting closed. The next opened 1.75, 3 or 4 s after its return, and that meeting's first stream got a `same_talker`
to the last one's. After 8 s it got none. 0b20f5c does this too. It came up in [the attack on X10](../attacks.md#a-restart-in-a-mute), and in no check of the promises.

**Cause.** `Streams._forget_talkers` runs when the gateway hears of the close, which is before it has inherited any stream. It does not run when a meeting opens after a closed one,
and for some seconds the nodes' plans still name the old talkers.

**Fix.** None is in. Tried in three stubbed rooms only: it also runs at that opening. There is then no link, and the new meeting's first stream begins about 1 s later. Next: that change, with the whole suite.

**Test.** `tests/gateway/test_owed_sound.py::test_nobody_is_linked_into_the_next_meeting_by_a_gateway_that_was_away_at_the_close` (an expected failure).

**Cost.** None yet.
