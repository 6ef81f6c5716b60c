# KD1: The room track dropped frames that only one node had

State: fixed

Found by: its developer, when [the radio's draws changed](../keyed-draws.md).

**How it showed.** After a power cut of every node, the track lacked 128 ms from just before the cut, in 13 rooms of 20. One node had written that sound, and had sent it.

**Cause.** The node had only part of a piece. Its denial of the rest overtook its frames, or those were lost. The fetcher passed the node over at the first denial, and then took nothing more from it.

**Fix.** A node is passed over once it has denied all that is still pending of the piece. None of the 20 rooms then had a hole.

**Test.** `tests/gateway/test_room_track.py::test_what_nodes_wrote_before_they_all_rebooted_is_fetched_and_the_rest_is_a_gap`, which now plays four seeds.

**Cost.** The next node is asked one step later.
