# T11: In a split room, a stream goes on after its takeover

State: partly fixed

Also: KN47

Found by: [an attack on the fixes](../attacks.md#resuming-stitching-and-exports) of resuming, stitching and exports.

**How it showed.** The audit's `order_takeover` said "which went on" in 11 of 19 stubbed rooms with a split. In one, on real processes, a stream had 238 frames past
its `from_seq`, and was then taken over a second time. [docs/reference/live-api.md](../../docs/reference/live-api.md#takeovers) had promised that history gains only a stream's last frames after a takeover.

**Cause.** A standby cannot tell a dead leader from one that it cannot hear, nor stop it. Both publish and save, and since I1's fix clients are sent both.
In every split that we played the standby knew its doubt: its successor had no frames, and the talker went on under a plain link. So no takeover itself repeated over 1 s.

**Fix.** The archive is the witness. A leader that hears under half of the nodes stores each announcement there, and a standby leaves its term there before it leads.
One of the two sees the other's, so the takeover is from a fresh frontier and the leader stops at its next announcement.

No system can do that if either gateway lacks the archive. In one history the leader and its nodes have died, and in the other they are cut off for an hour.
The standby sees the same in both. In the first, the stream must some day get its `end` or takeover. In the second, the leader has two nodes and a signal, so it may
not withhold. Whenever the standby speaks, the second history can outlast it. Hiding those frames was I1, which is worse. `Stitcher` gives each moment once; a client of your own, and `Client.frames` of an older version, hears the split twice.

**Test.** `tests/gateway/test_split_rooms.py::test_a_leader_that_reaches_the_archive_stops_within_a_second_of_its_takeover`, and the expected failure
`::test_a_stream_that_is_taken_over_in_a_split_gets_no_more_frames`, which has no archive.

**Cost.** Four more writes a second to each archive server, while most nodes are silent and for at most ten minutes.

## After 0.4

The smaller side now waits if it has no witness. In a room with a standby, a gateway that hears a minority of the nodes, and neither a proxy nor the archive, neither stands nor publishes. Its sound is fetched later.
The test is `tests/gateway/test_split_rooms.py::test_the_smaller_side_of_a_split_waits_while_it_has_no_witness`.

It stays open where the smaller side has a witness that the other does not reach, and the expected failure now has a proxy on each side. To close that, a standby would have to wait whenever the archive has failed together with the leader, and a leader whenever most nodes have.
That was not built: it ends live sound for the whole of such an outage, to prevent a repeat that readers drop.

## Leading on evidence

[That is now built](../one-leader.md), more cheaply than feared. Whatever each side reaches, only the one with most of the nodes goes on. That also bounds what a plain link repeats after a split (KN47), which the test holds to 1 s.

**What is left.** After ten minutes the silent nodes count no more, and both sides go on. No longer wait closes that. If the other side is dead, the living nodes' sound is lost after 45 minutes, and a loss is worse than a repeat that readers drop.

**Test.** `tests/gateway/test_split_rooms.py::test_a_stream_that_is_taken_over_in_a_split_gets_no_more_frames`, and the four after it, of which the last is the expected failure.

## Waiting for ever

That was built too: silent nodes always count. In a stubbed room of five nodes, three died together with the standby's machine. After 7 more frames the two living nodes had nothing published for 50 minutes, and fetching began only when the three returned. It was not kept.

**Why no wait is a fix.** Take a gateway that hears a minority, and neither the archive nor the other gateway. In one history the rest is dead for good, and in the other it leads beyond a split. What the gateway hears is the same in both, for ever.
If it publishes at any time, the second history has the sound twice. If it never does, the first has no live sound and no `saved` again, and loses speech once its disks are full. Any protocol does one or the other. Only a person, or a witness that both sides reach, can tell the two apart.
