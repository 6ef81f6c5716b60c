*Current.*

# Trying to break the ladder and the filtered signals

Someone who wrote neither [the ladder](one-ladder.md) nor [the filtered signals](filtered-signals.md) read both, and then ran them as real processes for 27 minutes by the clock, in 30 runs, of which seven were of the code before. Two early runs of the host, one of each, ended at their first orders, on one core. The mended ladder had only the last eight minutes, and seven runs.
Priorities by role broke, and were [taken back](spares-give-way.patch) in c143ad67. Three faults of the ladder's climbs and two of listening to a node were mended.
No process crashed, and no saved frame was lost or changed.

## The rig

Two or three rooms ran at once, each on two cores or one. *Before* is e3442674. **Each figure is one run,** and in the first half the virtual machine lost up to 40% of its time to its host, unevenly. So only large differences mean anything.

| Room | What it was |
|---|---|
| Lab | 30 nodes and four talkers, of whom one arrives at 35 s, for 100 s (seed 7201). `micmesh check` judged each run. |
| Small | Ten nodes with three microphones each, for 70 s (seed 7202) |
| Phones | 14 of them, for 70 s (seed 7203) |
| Host | `micmesh host` with 12 simulated cards from `tests/field/cards.py`, and no right to raise a priority |

A *loop* is `while :; do :; done` on the room's cores. It is in the room's own session unless it is said to be apart, so the scheduler weighs it against each node.

## Priorities by role

A starved room's spares ran at a niceness of 19, and its coordinator at 9. Against one ordinary program a spare then has 1.4% of a core.

| Host, with four loops | Before | With priorities | c143ad67 |
|---|--:|--:|--:|
| Three mutes were confirmed in | 0.4 to 0.6 s | none within 20 s | 0.2 to 0.4 s |
| Nodes alive, of 12 | 12 | 8 | 12 |
| Times that a node logged dropped samples | 0 | 66 | 0 |
| The close was confirmed in | 0.8 s | 15 s | 0.4 s |
| The host stopped in | 1.9 s | 34 s | 4.0 s |

The last column was stopped by SIGTERM, and its export then lacked nothing. The others were stopped by Ctrl-C, and had also been asked for an erasure.
There were four silent nodes and four spares, and most samples were dropped on five nodes. The likely cause is that the lowered thread holds the interpreter's lock, for which the card's thread then waits. That was not traced.
In the lab room, with four loops, as few as 10 of 30 nodes counted as alive. Before, and with the priorities set to 0, all did.

What worked: a node that became a sender got its priority back without privilege, and no thread leaked.

**The lesson:** niceness ranks a thread against every program in its group, and not only against its own room. Even the recogniser, at 15, then outranked the spares.

## The climbs

| Find | How | Mended by |
|---|---|---|
| After three failed climbs a room waited 240 s, even on an idle machine. | Reading | A wait of at most 64 s, and 16 s on an idle machine |
| On a machine that yielding programs filled, a room leapt from its smallest filter to the top. Both times its heads rested within a second. | Run | One step at a time |
| A burst just after a failed climb kept a room from filtering for 23 s after the burst. | Run | The floor does not pay for other steps' failures |

The last two came from the lab room with four loops at a niceness of 15 throughout, and twelve ordinary ones for 8 s.

| That trial | Gain, dB | Late | Degraded | Misses |
|---|--:|--:|--:|--:|
| Before | 0.9 | 6% | 18% | 0 |
| With priorities, and those faults | -4.7 | 5% | 38% | 148 |
| c143ad67 | 1.5 | 6% | 11% | 0 |

Three more lab runs at c143ad67 kept all five promises. With four loops for 40 s, all 30 nodes stayed alive, a mute was confirmed in 0.6 s, and the room was back at the top 20 s after the loops.
With four loops, the gateway dead for 25 s and half of the nodes killed meanwhile, no frame was lost and none of 33 remarks was missing. The third had two loops, and killed the coordinator, a head, the keepers, the gateway and the time master in turn.

## Signals

Reading found that listening to a node made it send finely, so that listening to all could have jammed the channel, and that the first blocks had noise in place of their high band. Both were mended in 51a48cd7.

| Trial | Broken promises |
|---|---|
| Lab: loss of 6%, then 25%, a narrow channel, a head killed, paused and cut off one way, and a group cut off | 140 misses of the 1 dB promise, all put down to identity |
| Lab: every other node with `--signals plain`, `--clear`, all 24 senders listened to, and five kills | 4 such misses |
| Small: `--heads each`, members lose 60% of the reports, heads are killed, loss of 20%, and eight nodes are listened to | None |
| Small: the same faults, with the default heads, and with `--danse` | None |
| Lab: the first of these again, at c143ad67, on a quieter machine | None |

So outside phones' rooms every degraded frame was its one microphone, with the right labels and in order. No miss was put down to the filter. The rooms were often starved, and then had only eight senders.

## Seen, and not explained

- **Starved phones.** With heads killed and two loops apart for 10 s, every version had jumps, a degraded frame that did not match its phone, and misses by identity. One run, with the priorities set to 0, lost 4.4 s of all three streams during those loops. On one core the code before lost 12 frames too. The lab's phones share the starved cores, so this may be the lab's.

  | Phones | Gain, dB | Late | Jumps | Unmatched | Lost | Misses |
  |---|--:|--:|--:|--:|--:|--:|
  | Before | -8.6 | 31% | 6 | 1 | 0 | 43 |
  | With priorities | -11.4 | 68% | 65 | 4 | 0 | 3 |
  | With them set to 0 | -7.6 | 27% | 3 | 1 | 210 | 101 |
  | c143ad67 | -4.9 | 17% | 4 | 1 | 0 | 149 |

- **A lab room on one core,** which checks of other runs shared, with five kills. Its gateway answered nothing from 92 s to the end, and 76 archived frames had no `saved`. It looks like [O303](bugs/O303-a-starved-venue-ends-unsaved.md). On one core the code before had 1,313 `saved_late`, and no frame without its `saved`.
- **An erasure on the host with four loops** was answered only after 35 s with priorities, and after 118 s before. It was not timed at c143ad67.

## Not tried

A quota of processor time, several rooms on one machine, a standby gateway, a power cut while spares put off their spools, and a room with cores to spare for a whole run.
