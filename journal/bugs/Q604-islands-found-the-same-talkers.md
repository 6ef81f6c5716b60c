# Q604: After every node reboots in a jam, some speech comes more than once

State: partly fixed

Also: WK24

Found by: a sweep of seeds of `tests/gateway/test_blind_rooms.py::test_speech_is_not_lost_if_every_node_reboots_in_a_jam`.

**How it showed.** No room of eleven lost any speech. In two of them, two talkers' speech during the jam came in three and in five streams.

**Cause.** The jam keeps the rebooted nodes from hearing each other, so up to five of them coordinate alone, and each finds the talkers under new ids. One inherits the gateway's plan.
When the jam ends the plans merge, and the duplicates last 3 to 5 s more. The gateway's probation is 1.5 s, so it fetches each one's whole past.

**Why it stays.** The gateway cannot tell a duplicate from a talker whom only one island heard, and what is unknown is owed. A longer probation would only keep such a talker waiting longer.

**A second trace** found a simpler cause in all three rooms of 23 seeds that repeated speech. The orphan that the gateway still had, and the same talker found anew, were each owed the jam, and the plans linked the two.
That is [O312](O312-a-talker-found-again-after-a-jam.md), where trusting the link lost speech when the link was wrong.

**The last fix that was tried** cannot lose any: a past is not fetched again if a linked stream already has it from one of the talker's two best nodes. It mended one of the three rooms, and left no hole in any.
In the second, both streams began to fetch at the same moment. In the third, the orphan's past came from far nodes, so the repeat was the better sound.
That did not pay for noting every fetched frame. The commit "Skip a past that a linked stream has from a near node" has it, and the next reverts it.

**In an export** such a span is now heard once, if the two linked streams have the same sound. That does not trust the link ([the decision](../speech-once.md); `tests/archive/test_speech_once.py`). Live clients and history still get both.

**Test.** The expected failure is `tests/gateway/test_blind_rooms.py::test_speech_comes_only_once_if_every_node_reboots_in_a_jam`.
