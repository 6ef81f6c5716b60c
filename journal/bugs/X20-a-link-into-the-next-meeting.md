# X20: A gateway that was away at a close links a talker into the next meeting

State: fixed

Found by: [a trial of X10's fix](../attacks.md#a-restart-in-a-mute) in drawn rooms; whether by its developer was not recorded.

**How it showed.** In a stubbed room, the gateway was dead for 1 s, in which the meeting closed. The next opened 1.75, 3 or 4 s after its return, and that meeting's first stream got a `same_talker`
to the last one's. 0b20f5c does this too.

**Cause.** The gateway forgot its talkers when it heard of the close, which was before it had inherited any stream. For some seconds the nodes' plans still name the old talkers.

**Fix.** At every new order, each talker whose sound ends before the latest meeting opened counts as of the last meeting. That goes by time, and so not by the order in which the news came.

**Test.** `tests/gateway/test_owed_sound.py::test_nobody_is_linked_into_the_next_meeting_by_a_gateway_that_was_away_at_the_close`.

**Cost.** In that case the new meeting's first stream begins about 1 s later.
