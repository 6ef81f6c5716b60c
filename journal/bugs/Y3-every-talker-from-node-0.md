# Y3: A stream that no node remembered was fetched from node 0

State: fixed

Found by: not recorded; it showed in a room of real processes.

**How it showed.** In a room of real processes whose nodes had rebooted during an outage, 20 s of three talkers' streams were all node 0's sound.

**Cause.** The archive's summary has no reference for a stream, so a successor that had nothing else began with node 0.

**Fix.** It takes the reference of the journal's last filtered frame, or else the best node in the archive's last `groups`. A talker who moved during the outage is followed too, since the fix of [A1](A1-every-node-reboots-in-an-outage.md).

**Test.** `tests/gateway/test_owed_sound.py::test_a_stream_that_no_node_remembers_is_fetched_from_its_talkers_own_microphone`

**Cost.** None.
