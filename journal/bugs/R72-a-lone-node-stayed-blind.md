# R72: A room with one node was blind for good

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#speech-that-is-owed-jams-mutes-and-earlier-meetings) of owed speech.

**How it showed.** In a stubbed room of one node, and in one where one was left, a new talker's stream began with everything since the room had come to that, up to 45 minutes.

**Cause.** A room counted as [blind](X21-nobody-is-found-in-a-jam.md) while fewer than two nodes sent sketches.

**Fix.** One is enough if the room has no other, or once it has had the gateway for 30 s, as in [R51](R51-a-few-nodes-never-found-anyone.md).

**Test.** `tests/gateway/test_blind_rooms.py::test_the_stream_of_a_lone_nodes_talker_does_not_go_back_over_all_that_time`.

**Cost.** A last node that has the gateway may then find a known talker again, under a new id.
