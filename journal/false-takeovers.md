*Current.*

# Takeovers that should not have been

[The mirror](mirror.md) left two kinds: by the small side of a split ([TW1](bugs/TW1-the-small-side-of-a-split-takes-over.md)), and on a busy host ([TW2](bugs/TW2-takeovers-on-a-busy-host.md)).
In both the twin acted on evidence that could not bear it. [docs/internals/twins.md](../docs/internals/twins.md) has today's rules.

## The roofline

A leader can die with a frame that is 190 ms old, and that frame is due at 250 ms. So 60 ms must hold the silence, the evidence, the takeover and the splice.
The least silence is two missed beats, 20 ms. The least evidence that a twin both hears most nodes and is heard is one round trip, 8 ms, and the airtime of half the room's answers: 31 of about 70 bytes, or 4 ms at 4 Mbps.

## The roll call

| Option | Result |
|---|---|
| Count the senders that have missed their turn | What there was. Seeds 1080 and 1107 of the explorer broke promises. |
| Also pass over what may have been in flight | Not built. It would mend 1107, but not 1080, where the twin heard the room and nobody heard it. After the senders' turn it has nothing to count for 40 ms. |
| Ask the proxy whether it still reaches the leader | Not built. It would satisfy the explorer, whose proxy always reaches both, and not a split that takes the leader's cable too. |
| **Ask the nodes** | Chosen. It replaces the count of turns and its three thresholds. |

What arrives after the first answer has crossed the radio as it is now, so any datagram counts from then on. A call is repeated at doubling intervals, since the air may still be a living leader's.

| | Before | With the roll call |
|---|--:|--:|
| A split that leaves the leader 9 of 12 nodes and cuts the wire: late frames in three trials of `benchmarks/twins.py` | 0, 0, 180 | 0, 0, 0 |
| Seeds 1080 and 1107 | Both fail | Both pass |
| The oldest frame after each of 30 power cuts at random phases, in a stubbed room of 60 nodes: median | 203 ms | 206 ms |
| The same: the worst five | 209 to 235 ms | 238 to 239 ms |

A call takes 13 to 17 ms, of which 10 are spent while the twin waits anyway. So it costs most takeovers 3 ms.
Three of the worst five were traced. In each the takeover was in time, and the new leader then waited for a head's frame up to the usual 238 ms. Why that is more common than before was not found.
`python -m benchmarks.twins --power-cuts 30` plays those cuts.

## Beats that need no interpreter

A Python thread needs the interpreter's lock, and on a busy host the loop that holds it waits for a processor. On two cores with six busy processes, beside a loop that wanted 40% of a core, for 12 s:

| A sleeper of 10 ms | Median gap | 99% | Gaps over 30 ms |
|---|--:|--:|--:|
| A Python thread beside the loop | 18 ms | 78 ms | 149 |
| One that shares no lock with it | 12 ms | 26 ms | 3 |

So `twin/_sender.c` sends the beats. Python seals a second's worth ahead, and the thread sends each when its time has come. They end by themselves if the loop hangs, and at once if the process is frozen.
It has no Python reference, since needing no interpreter is all that it does. Its tests hold the lock, and fill the socket.

Two changes went with it.

- **A busy loop keeps its place for 1 s, where it had 0.3 s.** The load would only follow the lead. This uncovered a further false takeover: after a stall of 0.6 s, the leader's first report said that it was out of touch with its keepers. That now counts only time for which it was awake.
- **A twin waits for four times the worst recent delay of a beat,** where it waited 1.5 times the worst gap. Up to a delay of 5 ms both give 30 ms. After one of 15 ms it is 70 ms, where it was 38. The price is that a true failure on a busy host is noticed later.

The price is a loop that really hangs. A tester saw it replaced after 1.2 s, with 46 late frames in two streams. One that stalls for 0.9 s in every 2 is never replaced, though its twin is idle.

**Not done:** patience from the twin's own lateness. Its loop is late for reasons that say nothing of the leader's machine.

**A stall of the whole machine** starts no takeover, at five lengths from 0.3 to 3 s on virtual time. One of both gateways alone, for over a second, still does: the slower way counts a silence that it slept through. A tester found that, and it is as old as 62e13582 at least.

## Figures

**`scenarios/one-failure.toml` as real processes,** by `benchmarks/one_failure.py`: three rooms at once on ten cores each, with faults 12 s apart. The two commits took turns, three times, on a virtual machine that ran nothing else.
It still waited 49 to 201 processor-seconds for its host in each run of 24a09875, and 13 to 32 in those of f19b7a90, which had only two rooms. Each cell has the late frames of about 1,030.

| Fault | f19b7a90 | 24a09875 |
|---|--:|--:|
| Leader killed | 418, 461, 342 | 8, 22, 22 |
| Frozen for 0.3 s | 51, 54, 40 | 41, 26, 8 |
| Frozen for 4 s | 672, 334, 264 | 8, 16, 27 |
| Its radio cut | 604, 280, 283 | 8, 0, 0 |
| SIGTERM | | 0, 8, 9 |
| Standby killed | | 18, 15, 0 |
| A proxy killed, and one frozen | | 0, 5, 0 and 0, 0, 0 |
| Coordinator killed | 8, 19, 36 | 0, 22, 0 |
| A head, the time master, the keepers, an archive server | | 14, 0, 0; 0, 0, 0; 0, 36, 7; 0, 24, 0 |

**The bar was missed: 19 faults of 39 made no frame late, and the worst made 41.** There were 15 takeovers for the leader's 15 faults, and no other. Gain was not measured, and the checker was not run.

- After each kill and freeze, the first late frame took 19 to 85 ms from the new leader to the client, with a median of 62. That is [the splice](splice.md), whose share of the budget is under 45 ms. After the kills, that frame was published on time, at an age of 191 to 202 ms.
- After the freezes it was published at 232 to 316 ms, where virtual time has 206. Whether the patience or the roll call took that time was not traced.
- In seven other cases the first late frame came over 3 s after its fault, with no takeover near.

**The same on virtual time,** before the learned choice of frames: four seeds were played, where ten were wanted: 7201 and 7202 with the roll call, and 7211 and 7212 at 24a09875. **That bar was missed too.**

| Faults | Late | Degraded, for each |
|---|--:|--:|
| 16 kills, freezes and SIGTERMs of the leader | 0 | 0 to 9 |
| 4 cuts of its radio | 0, 2, 5, 0 | 1, 9, 124, 19 |
| 24 of the standby, nodes and archive servers | 1 in all | 0 to 19 |

The 1 and the 2 were single microphones that came at 281 to 290 ms, over 1.6 s after the fault. The 5 and the 124 were not traced. Gain was 12.7 to 14.1 dB, and was not paired with rooms that had no faults.
Every frame was saved. Two runs missed the 1 dB promise, 87 and 56 times, and none broke another.

**The 30 power cuts again,** after the learned choice: 29 made no frame late, and one made a frame 358 ms old, which was not traced. All 5,992 frames were saved.

**The explorer** played 1,000 more schedules of `--twins`, seeds 3000 to 3999, at 11c85775. These were played only with the wire. Two failed, and neither does since other changes shifted every seed.

| Seed | What the checker said | What happened |
|---|---|---|
| 3358 | `saved_changed` | The frame has one content. It waited for a copy when its leader froze, and the successor that rescued it died between storing and publishing it. The explorer refuses an archived frame that nobody published, and was left so. |
| 3857 | `order_takeover` | Every node rebooted, and 3.4 s after their return the twin took the leader for cut off. 62e13582 does the same. It was not traced, and is open under TW2. |

## What stands in the way

- **The splice, and the wait for a frame to be due.** A twin waits until a frame is 200 ms old, to spare a leader that has only stalled. Now that beats seldom stall, it could take over after the silence alone, which would mostly leave the splice 30 to 60 ms more. That was not tried.
- **Words and beats share a socket, and so a lock.** A loop that loses its processor in the middle of a write silences the beats too. A tester who stopped only that thread caught it there in 1 of 80 tries. A socket for the beats alone would end that.
- **No hour of `lively` was played** to count false takeovers, with enough cores or with half.
- **A whole venue's power cut was not played.** On virtual time rooms share no processor, so the 30 cuts above are all that it could show. As real processes, 30 splices at once would meet the first point.
