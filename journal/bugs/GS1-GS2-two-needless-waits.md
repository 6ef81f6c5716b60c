# GS1, GS2: With most nodes off, a room waited ten minutes for nothing

State: fixed

Found by: a tester of the fixes of leading, with real processes.

**How it showed.** Four of seven nodes were off. With the standby dead, a pause of 2 s silenced the leader (GS1). With both gateways alive, pulling the leader's cable stopped both (GS2).

**Cause.** [The rule for splits](../one-leader.md). After the pause the standby might have led, so its death counted for nothing. And a standby took only another standby's word as evidence, and not a leader that it could hear.

**Fix.** That leader now starts again with a new term, which is right whether or not the dead one led. A standby that hears the leader is in no split from it, and may take over.

**Cost.** One takeover in the first case.

**Test.** The last two of `tests/gateway/test_split_rooms.py`.
