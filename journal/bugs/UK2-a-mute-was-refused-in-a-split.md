# UK2: A mute was refused with 404 while the room listened

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A room was split between meetings, with a proxy and a gateway on one side. A meeting was opened on the other. On the first side a mute got "no meeting is open", and `latest` meant the meeting before.

**Cause.** For a stop the proxy believed any gateway that answered. For the rest it believed one that said that it led, though that heard no node.

**Fix.** While one gateway is silent, the other speaks for the room only if it leads and hears most of the nodes. Otherwise it counts as a standby: a stop is kept, with 503, and all else needs the archive too.

**Cost.** If the standby, half the nodes and the archive are all away, nothing can be opened or unmuted. A meeting that has reached neither this side nor the archive is still unknown here.

**Test.** `tests/proxy/test_split_orders.py::test_only_both_gateways_can_say_that_no_meeting_is_open`, since [HO4](HO4-a-standby-starts-nodes-beyond-a-split.md) made the rule for stops stricter.
