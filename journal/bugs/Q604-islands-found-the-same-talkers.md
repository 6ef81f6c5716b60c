# Q604: After every node reboots in a jam, some speech comes more than once

State: open

Found by: a sweep of seeds of `tests/gateway/test_blind_rooms.py::test_speech_is_not_lost_if_every_node_reboots_in_a_jam`.

**How it showed.** No room of eleven lost any speech. In two of them, two talkers' speech during the jam came in three and in five streams.

**Cause.** The jam keeps the rebooted nodes from hearing each other, so up to five of them coordinate alone, and each finds the talkers under new ids. One inherits the gateway's plan.
When the jam ends the plans merge, and the duplicates last 3 to 5 s more. The gateway's probation is 1.5 s, so it fetches each one's whole past.

**Why it stays.** The gateway cannot tell a duplicate from a talker whom only one island heard, and what is unknown is owed. A longer probation would only keep such a talker waiting longer.

**Test.** The expected failure is `tests/gateway/test_blind_rooms.py::test_speech_comes_only_once_if_every_node_reboots_in_a_jam`.
