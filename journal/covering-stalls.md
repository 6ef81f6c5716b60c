*Current.*

# Covering a stall

A room whose host steals a fifth of its time lost 7 to 9 dB. Most of that was the room's own doing: it shed its second head and most of its senders, and its heads waited for the most stalled sender.
[docs/internals/overload.md](../docs/internals/overload.md#covering-a-stall) has the design.

## The model
[`benchmarks/stalled_rooms.py`](../benchmarks/stalled_rooms.py) plays a day's kinds of room on virtual time. Each station stands still for 20% of the time, in spells of 25 ms on average, and a head's slot takes 10 ms. Programs use 55% of the machine.
The stations see late wakes and the kernel's counts, and no step is forced. The radio, the disks and the client never stall, and nothing queues for a core. All figures are of development voices.

**These stalls are long.** On real hosts that took 16%, most of the stalled time was in spells of 1 to 3 ms, and none was over 29. With spells of 4 ms and 18 ms of work, 8fe20517 loses only 0.2 dB in the model, since it then sheds nothing.
Yet on real hosts that took 20 to 26%, rooms went down to the floor while a quarter of the machine was idle. So the ladder probably matters most there, and the heads' levers only where stalls and queues are long.

## The result
Ten rooms of 60 s that no choice was tuned on, except that the last lever was sought after a first look at them. They are seeds 710000 to 710009. The new code also has the gateway's earlier looks and the quicker opening of streams.

| | Gain, dB | Late | Degraded | Misses; ghosts | Median, ms | kbps: mean; peak |
|---|--:|--:|--:|--:|--:|--:|
| 8fe20517 | 0.7 | 4.25% | 16.5% | 25; 7 | 193 | 1,802; 4,262 |
| 157aaae9 | 3.6 | 3.02% | 11.8% | 59; 9 | 174 | 2,263; 3,873 |
| acfed589, with the last lever | **4.8** | **1.56%** | 9.0% | **60**; 5 | 164 | 2,291; **4,056** |

| Gain by room | | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8fe20517 | -4.8 | 2.8 | 5.3 | 2.2 | 6.1 | -20.1 | 1.0 | 4.7 | 3.9 | 5.4 |
| acfed589 | -0.4 | 5.1 | 9.3 | 5.1 | 8.6 | -9.4 | 5.2 | 9.1 | 8.2 | 7.0 |
| acfed589, with no stalls | 5.6 | 9.7 | 13.8 | 11.1 | 13.7 | -17.9 | 11.7 | 9.8 | 12.1 | 12.6 |

That is 4.1 dB more, with a standard error of 0.8. Every frame was saved. The aims of 11 dB and 1% were missed.
The sixth room, a keynote, fails with no stalls too, with 99 misses and a ghost, as it does at 8fe20517 ([WB1](bugs/WB1-a-talker-who-walks-back-takes-anothers-stream.md)). The other nine gain 3.0 dB before and 6.3 after, against 11.1 with no stalls, and have 14, 32 and 5 misses.
**There are more misses.** Of the 60, 52 are in two rooms that also had ghosts. Other stalled runs had such a burst now and then, of 23, 58 and 113, each in one room. [Those two rooms were traced](#the-misses), and the others not.

Eight calm rooms, seeds 700000 to 700007, gave the same figures with the heads' brief wait and second copy as without: 11.06 dB and one miss. No lever acts unless a station is woken late.

## The misses
Seven stalled rooms were played at 0bc63aca, with a record of both heads' choices and of the version that the gateway took.

| Seed, draw of stalls | 710005, 0 | 710006, 0 | 710006, 1 | 710006, 2 | 710001, 1 | 710003, 1 | 710008, 1 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Misses: 8fe20517; new | 11; 25 | 1; 44 | 0; 0 | 17; 68 | 0; 0 | 1; 1 | 1; 3 |
| Checked frames | 239; 527 | 662; 756 | 702; 751 | 678; 767 | 645; 685 | 1,549; 1,649 | 1,327; 1,448 |

- **The bursts are of identity.** In 129 of the 141 misses, the stream's own head had made the same choice. In the panel, two streams began with one person and went on with a neighbour, so their silence in that neighbour's earlier turns counts.
  8fe20517 does that with one of the two streams, in one draw of three. The new code does it with both, in two draws. Why was not found, and **the rooms are too few to rule out that bursts have become commoner.**
  [WB1](bugs/WB1-a-talker-who-walks-back-takes-anothers-stream.md)'s fix has since taken the 68 to 24, and left the 44 and the 25.
- **The purse kept count.** Each undegraded frame was the first version to come, which is the one whose chance of a turn the purse takes.
- **More frames are checked,** but only 6 to 14% more, except in the keynote. That may explain the keynote, and not the panel.
- **Eleven misses are the cover's own:** the head had chosen its microphone, and the partner's version came first. Nine of those were silent ([SD6](bugs/SD6-a-partners-silence-comes-first.md)).

## Each lever
Eight rooms of 50 s, seeds 700000 to 700007, one run each. The differences are paired, with their standard errors.

| | Gain, dB | Against none | Late | Degraded | Frames come: median; 90%, ms | kbps |
|---|--:|--:|--:|--:|--:|--:|
| 8fe20517 | 1.7 | | 4.9% | 16.3% | 164; 195 | 1,926 |
| 157aaae9 with none of these levers | 3.3 | | 2.4% | 12.7% | 164; 194 | 1,931 |
| The ladder, and a brief wait | 3.6 | 0.3 ± 0.5 | 2.2% | 11.4% | 154; 188 | 2,143 |
| The ladder, and both heads send | 4.1 | 0.8 ± 0.3 | 2.1% | 10.5% | 158; 186 | 2,223 |
| All three, with a briefer wait | 4.8 | 1.5 ± 0.3 | 2.0% | 10.3% | 146; 168 | 2,232 |
| And references send ahead | 4.9 | 1.6 | 1.5% | 10.1% | 147; 168 | 2,271 |

The ladder alone gained nothing clear in this model (3.4 dB, in an earlier state of the gateway): a second head is of use only if it covers. In the model the old ladder also stops at fewer senders, where real rooms went to the floor.

- **The ladder.** The load is the share in use of what the host leaves. Lateness takes a room below a step only if the load is too high for that step, and to the floor only over 90%. That also keeps the pair on a quiet machine that is 40% idle.
- **A brief wait.** A head gives up at its budget less twice its own stalls, but not while signals are still coming. So short stalls change little. It times signals by their median, since stalls had widened the margin to about a slot.
- **Both heads send.** That takes about 90 to 140 kbps in the mean. Keepers hold every version that they overhear, and the gateway names its choice by a hash.
- **References send ahead.** A frame with a fragile end waits for its microphone's next frame. A starved gateway had stopped asking for that early, which held such frames for 32 ms. The median fell from 174 to 162 ms.

## Real processes
[`benchmarks/stalled_processes.py`](../benchmarks/stalled_processes.py) stops and continues each node and the gateway in the same way. The kernel does not count that as stolen, so the nodes read a stand-in for its counts.
One room ran on three Zen 5 cores, while the other version ran on three others.

| Seed 700003 | 8fe20517: gain; late; usual step | New |
|---|--:|--:|
| With a fault of the stand-in, which showed a full machine at the start | -3.6 dB; 10.2%; floor | 2.5 dB; 5.7%; small |
| Without, and once a stalled room could climb | -2.8 dB; 10.8%; floor | 4.9 dB; 8.5%; thrifty |

Neither had the last lever. Two later pairs are void, since other programs filled their cores: both versions went to the small step, with 58 to 92% late, and lost 14 to 19 dB. **No real busy host has run the new code.**

The first pair found what the model could not. A stalled head always says that it has no time to spare, which forbade every climb, so a room that had shed once stayed small.

## What failed
- **The partner's degraded versions.** Sent at once, they often came before the head's sound ones, and 6 to 9% of the frames with speech were degraded by them. They are now kept back.
- **Waiting longer for the best members of a speaker's group,** or for streams that may speak: 5.4 dB against 5.6 and 4.9 for two briefer waits, which is noise.
- **A gateway that never gathers, and looks four times:** 4.2 dB against 4.8, and a median only 2 ms lower. That showed that something else held the frames.
- **A wait that shrinks with the count of missing signals alone.** When a stalled core's senders all wake, their signals queue, and the head left without the last of them.

## What stands in the way
- **A stalled gateway.** A late frame counts as silence, and late frames are still 43% of the error. A gateway that has a frame at 150 ms stalls past the deadline in 0.3 to 0.4% of slots, whatever is done. That alone caps a keynote, whose best microphone is already good, near 0 dB.
  With only the gateway stalled, 8fe20517's gateway gave 6.8 dB. With only the senders and the coordinator stalled, the first form of these levers gave 8.9. Leaving the late frames out gives 8.4. Only a second gateway that publishes at once could win that.
- **Thin windows and a thrifty tracker.** Frames that are neither late nor degraded gain 9.4 dB, against 11.1 in a calm room. A window lacks 2.9 signals of 24, and not 0.5. The two causes were not told apart.
- **A lone stream has no partner,** since a pair needs two groups.
- **A reception is short of air,** so its heads do not send twice for long.
- **Correlated stalls** (`--cores 8`) cost about as much as independent ones: 2.7 dB against 2.8, before the gateway's looks. That was not repeated with the final code.
