# C6: Two gateways deposed each other for as long as a room was split

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** Eight takeovers in a split of 30 s. With that mended, one more still came as the split healed.

**Cause.** The deposed gateway restarted with no announcement, so it skipped its test for a minority. And a standby in a minority gave its few nodes a
higher term, with which they deposed the leader on their return.

**Fix.** A standby that hears at most half of the nodes, by the roster if need be, asks no node until it has watched the archive for 1 s and seen it
still for 3 s. When the others come back, it first listens for their leader.

**Test.** `tests/gateway/test_split_rooms.py::test_one_split_makes_one_takeover_however_long_it_lasts`, and
`::test_a_standby_that_was_cut_off_with_a_few_nodes_leaves_the_leader_alone_as_the_split_heals`.

**Cost.** Such a takeover comes 1 to 3 s later. While the archive is away too, a restarted gateway in a minority cannot know of the other
side's leader, and takes over once more ([Y12](Y12-a-second-takeover-in-a-split.md)). It must, or a room with most of its nodes dead would stay silent.
