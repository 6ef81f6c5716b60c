# O120: A rolling reboot in an outage hid where a stream had ended, so that speech was lost or came twice

State: fixed

Found by: [a tester of failover](../attacks.md#outages-partitions-and-inherited-frames), who saw 11 s twice; the loss showed as that was traced.

**How it showed.** The gateway was dead, and the nodes rebooted one half at a time. On virtual time, a talker who spoke through that and then left lacked their last 3 to 8 s.
The stream of one who had left before it ran on for 16 s, with the next talker's speech.

**Cause.** A stream's end was only in the nodes' memory. A node that had rebooted told both what its disk knew and what it had seen since, and the shorter report replaced the longer.
Only keepers told, two had to have seen the same end, and a node stopped noting a stream on its disk once it had rebooted.

**Fix.** Nodes note ends on their disks, and go on noting a stream across their reboots. All nodes tell, those that are not keepers in turn.
The gateway takes the longest report that a second node bears out as far as it knows.

**Test.** In `tests/gateway/test_outages.py`: `test_a_talker_who_spoke_through_a_rolling_reboot_in_an_outage_is_fetched_to_their_end` and the one after it.

**Cost.** For 4 s after such an outage, an eighth of the nodes send one more datagram at each announcement. A lying node can lengthen, within the outage, a stream whose end no other node saw.
