# XO8: Across an upgrade, a closed meeting still got 11 s twice

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** As [UO8](UO8-a-closed-meeting-got-speech-twice.md), but the nodes ran the earlier release until 25 s after the gateway's start. A third stream repeated the meeting's last 11 s, and ran on for 7 s of `lost` frames. The transcript was refused.

**Cause.** UO8's fix knew that every node had rebooted by the new time base. But nodes of another release still give a gateway room time, and it carries that over their reboot. So the time base was the old one, and the archive's open stream was taken over before the keepers had handed over its end.

**Fix.** A stream is not taken for live either if no station has told of an earlier leader's announcement. In the same case there were two streams, no doubt, and a transcript.

**Test.** `tests/gateway/test_ends_that_keepers_have.py`, with `are_upgraded`.

**Cost.** As UO8's, in that case too.

**A bug that the fix caused.** If nodes had rebooted in turn, their plan still named the talker, who got a stream from their birth while the inherited one waited. So 189 s came twice. A stream that the plan names is now taken over at once. `test_a_past_that_waits_to_be_dated_comes_once_though_there_is_a_restart_meanwhile` showed it.
