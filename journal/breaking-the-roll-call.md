*Current.*

# Breaking the roll call, the native beats and the longer sleeps

Somebody who had written none of them tried to break [the roll call and the native beats](false-takeovers.md), [two versions in one room](two-versions.md), the nodes that sleep through plans, which are [now a patch](calm-nodes.md), and [the priorities for a crowd](crowded-machines.md). "Old" is 62e13582.
The real rooms had 4 to 7 nodes, on three cores that other programs kept full. So they show who took over and why, and their delays are only upper bounds. Larger rooms were stubbed, on virtual time.

Four things cost time. In the one room that the checker judged, no sound was lost or made worse. It reported four streams' takeovers that no fault explained.
That fits two takeovers of two streams: one after a hold that it was not told of, and one after 3 s in which no station logged anything.

## Found

**A leader's loop can still silence its beats.** `twin/_sender.c` holds its mutex while it sends a word. A loop that loses its processor in that call stops the native thread too, and on one machine the twin's waking makes that a likely place.
Only the leader's main thread was held, by `ptrace`. One such hold in seven ended in a takeover for silence, after 0.28 s. With a bare `Sender`, 1 of 80 holds stopped the beats, and the thread was then in `sendto`.
It costs a needless takeover. A socket for the beats alone would mend it.

**A leader whose loop hangs is replaced after 1.2 s.** Its beats outlast the standby's patience on the radio, so that is what ends it. Two streams had 46 late frames.
One that hung for 0.5 to 1.1 s kept its place, and its frames of that time were late though the twin was idle. That is the price of not replacing a busy leader.

**When both gateways are frozen for over a second, the twin deposes a leader that is well.** It does so the slow way, on waking. That happened after each of four real freezes of 1.2 or 3 s, and frames were then up to 1.5 s older than the freeze alone would make them.
Freezes of 0.2 and 0.4 s had no takeover. On virtual time the old code does the same, after 3 s and not after 1.2.

**The lab's priorities for a crowd make a mute slower.** A spare at a niceness of 17 must run before it can hear of the stop, which is the likely cause.
These are the seconds until a mute was confirmed, with 180 real nodes on three cores. All that differed was the least size of a crowd, in two runs of each.

| | Without | With |
|---|---|---|
| Nothing else runs | 2.1, 2.2 | 4.1, 4.2 |
| Beside three busy loops | 1.6, 1.7, 6.1, 6.4 | 5.1, 7.0, 7.1, and one not in 10 |

Three earlier pairs of runs, on shared cores, were mostly alike. With busy loops they took 3.3 to 4.4 s without, and from 6.8 to over 10 s with. With none they took 0.9 to 6.1 s, and 0.7 to 6.8.

## What held

| Tried | Result |
|---|---|
| A real node of f19b7a90 in a new room | The alarm `other_version` came. A mute stayed unconfirmed and named that node, until it was upgraded. |
| A real leader killed while 4 of 7 nodes were off | Its twin did not take over. The room went on 11 s later, as they came back, and every frame was saved. |
| A real leader killed while the keepers were frozen | Its twin took over in 0.13 s. |
| 12 power cuts with 48 nodes, on the radio of `scenarios/wifi.toml` | No late frame, where the old code had 3. But the oldest frame was of 239 ms in 9 of them, where it was so old or older in 6. |
| The same through an access point | No late frame, as before |
| A leader killed in a muted room of 48 nodes, two seeds | Its twin took over in 0.3 s, as before. |
| Three mutes and a close with 48 nodes, two seeds | The slowest node had each within 71 ms, and none kept sound from after it. |

Six rooms of 48 nodes then lost each of these, with the sleep through plans and without it. The figures are sums of late and degraded frames.

| Killed | Without | With |
|---|--:|--:|
| A head | 0, 61 | 0, 61 |
| The coordinator | 3, 3 | 0, 0 |
| Two keepers | 0, 1 | 0, 0 |
| The time master | 0, 44 | 0, 42 |
| The leader | 0, 1 | 0, 0 |
| The leader and 20 nodes | 3, 188 | 2, 96 |

## Read

`twin/_sender.c`, `guard/_guard.c`, `vital.py`, the mending of a full server, and the changes to the node's reviews and to the link. That found only the mutex above.
[The changed checks](changed-checks.md#a-second-reading-of-the-last-three) has the verdicts on the tests.

## Not tried

Faults in a real room of 40 nodes or more, an erasure while nodes sleep, an access point that holds multicast back for clients that save power, and a real room of two adjacent versions.
