# C7, A6: Frames are withheld though the gateway has them

State: partly fixed

Found by: the review of 0b20f5c, in its part on order, and in its check of the promises.

**How it showed.** A gateway that heard and was not heard, or had one node left, stopped within 1 s. It had a signal in time for 97% of the frames that then waited.

**Cause.** Only two keepers could renew the lease, which bounds what a takeover repeats.

**Fix.** An announcement that the keepers miss goes into each archive server's state, and two servers' answers renew the lease. A candidate writes its term
there before it leads. A state is replaced only as it was last read, so one of the two sees the other's. Each announcement says whether its leader may do this.
A successor that is told so, and has neither the archive nor that leader's journal, uses a plain link. The frames are [stored early](B13-A3-live-frames-in-a-jam.md).

A gateway that no node has answered for 5 s, in which a standby would have taken over, steps over a slot that has held a stream up for a second. The talker goes on in a linked stream, from the first signal that is at hand.
The old stream gets its last slots when a node can be asked again. In a stubbed room that did not hear its gateway for 40 s, with 2% loss, 67 frames were over 2 s late, where 645 had been.

What still waits, and why nothing could have been sent:

| Cause | Why |
|---|---|
| No signal was heard, or the gateway was away | There is no sound to send, and `lost` would be false. |
| An earlier frame waits | A stream has no gaps. So a lost slot holds up its stream for a second or two, or the first 5 s of the fault, in which a node may still answer, and for as long as nodes do answer or the room is jammed ([V70](V70-a-stream-waited-for-its-best-microphone.md)). |
| 64 streams wait for their lost slots | A successor must learn of each from the announcement, which cannot grow without end. With four talkers at 5% loss for 40 s, 964 frames were over 2 s late, where 3,037 had been. |
| In a jam, only a far microphone was heard | That is not the talker's signal. A fallback must be their best microphone, so the gateway first asks for that. |
| It reaches neither two nodes nor the archive | A successor takes it for dead, and would repeat all that it sent. |
| The archive was away when the radio failed, and came back first | The nodes tell a successor that it need not ask the archive. That successor sees the same whether the leader died, or went on for a minute. It can leave no gap in the first case only if the second cannot happen. |

**Open:** those rows. No fix is possible for any but the bound of 64. There the attempt above stops short: one stream could owe several slots only by repeating the sound between them.

One part of the rule is wrong: a gateway cannot always use an archive that it reaches, if a takeover is to need no archive.

**Test.** `tests/gateway/test_lease.py`. The expected failures are `::test_no_frame_waits_however_many_slots_are_lost_while_no_node_can_be_asked`
and `::test_no_frame_waits_for_an_archive_that_came_back_while_no_node_heard_the_gateway`.
A third is `::test_no_short_wait_for_the_lease_in_a_jam_becomes_a_long_one`: with seed 4 a frame waits 40 ms for the lease, becomes overdue, and leaves as a fallback after 0.56 s.

**Cost.** Each step over a lost slot gives the talker a new stream id, with a plain link, and that slot comes after later ones. A new field in an announcement, and one in a server's state. If the archive fails within 2 s of the gateway, a takeover has a plain link, and is up to 1 s later.
`benchmarks/waiting.py` gave these figures at d13e6eb and after, each the mean of two seeds. They are of 10 s of a stubbed room, with a fault in the first five.
The later ones include other fixes. A run of late frames has the cause of its first.

| Fault | Late for the lease | Other late frames | Air, kB | Archive, kB | Median wait for `saved`, ms |
|---|--:|--:|--:|--:|--:|
| None | 0 / 0 | 0 / 0 | 1,042 / 1,053 | 210 / 233 | 269 / 272 |
| The gateway is unheard | 149 / 0 | 0 / 0 | 1,032 / 1,364 | 338 / 380 | 239 / 552 |
| One node is left | 192 / 0 | 0 / 1 | 1,212 / 1,730 | 396 / 715 | 216 / 1,930 |
| The gateway is cut off | 1 / 0 | 166 / 166 | 884 / 901 | 358 / 404 | 224 / 168 |
| It is killed and wiped | 0 / 0 | 190 / 192 | 829 / 836 | 383 / 426 | 206 / 152 |
| Four keepers are killed | 0 / 0 | 0 / 0 | 953 / 868 | 207 / 246 | 290 / 282 |
| 30% is lost | 0 / 0 | 2 / 0 | 1,066 / 1,069 | 216 / 275 | 323 / 326 |
| A jam of 376 kbps | 0 / 0 | 150 / 154 | 1,091 / 1,074 | 350 / 532 | 315 / 322 |

In the jam 39 of the 154 began with a far microphone, and the rest with no signal. With no fault, only a stream's first words are stored twice.

One room of 12 nodes was played as real processes, on three shared cores (seed 752001). It had six jams, and its gateway was wiped in each. Its 89 spells of late frames were in
jams, or catching up. History had no gap, and every archived frame had its `saved`. The archive lacks 10 of 11,499 live frames, all from the last half second of a gateway.
Its heads were overloaded and rested 17 times. It broke the 1 dB promise, two streams were not live again in time, and one successor carried another talker. Those were not traced.

## After 0.4

Nothing was changed here. Each row costs only time, and a right answer now comes before a prompt one: [the smaller side of a split](../one-leader.md) waits too.
Keeping the owed slots in the journal and the archive, in place of the announcement, would lift the bound of 64. It was not built, since a successor with neither would then lose those slots.

**An attempt without the bound failed.** Four talkers at 5% loss were played with a gateway that no node heard. For the first 50 s it helped: 3,243 frames left, where 2,269 do with the bound.
But every owed slot is in each announcement, which grew to 4.9, 11.3, 17.6 and 27.8 kB after 30, 60, 90 and 120 s. In the last 30 s, 972 of 1,149 frames were over 2 s late. So the wait only came later, and with a heavier channel.

Waiting is what this bug is, and it costs no right answer. The frames come once a node hears the gateway.
