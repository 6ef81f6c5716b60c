*Current. Words, and a member's processor time in a room, are not measured. Receptions still pass 3,800 kbps.*

# Members send a filtered signal

## The problem
The brief has each node run a DANSE-style Wiener filter and exchange one compressed, filtered signal. By default members sent their bare microphones, and
[`--danse`](danse-between-groups.md), which fuses whole groups, is 1.4 dB worse. Signals are also nearly half of a room's air, and receptions passed 4,000 kbps with no fault.

With one microphone, DANSE's fusion is a gain in each bin. Uncoded, that changes nothing, since the head's filter undoes it. Coded, it decides where the bits go.
Replays of 20 rooms at f19b7a90 had shown that this takes members from 311 bytes a block to 184 with two heads, for -0.10 ± 0.09 dB. One room lost 7.8 dB for seconds.
[The internals](../docs/internals/signals.md) describe what was built.

## Why keynote 9005 lost 7.8 dB
It was not the change of groups. It was the first talker's first seconds. In the replay, windows of 2 s lost 11, 16 and 15 dB, all within 12 s of their being found.
A filter that has learned nothing has an error of -22 dB there, and two seconds later -36. The first report took the former for the usual error, so members coded 14 dB too coarsely.
The filter then did badly, foretold a great error, and so went on asking for coarse signals. An arithmetic mean lets a few such frames, or one knock, rule for many seconds.

| Replay of 9005, two heads, one run each | Bytes a slot | Unguarded gain, dB |
|---|--:|--:|
| Plain signals | 7,053 | 10.02 |
| As first replayed | 4,059 | 8.86 |
| No block may have an error over 25% | 4,185 | 9.77 |
| The usual error is a geometric mean | 4,484 | 9.78 |
| No report on a talker before 24 frames are learned | 4,522 | 9.97 |
| **All three,** with a step 2 dB coarser | 4,572 | 10.01 |

In three development rooms, all three changed the unguarded gain from plain by -0.21, +0.08 and +0.03 dB, and the first replay's rule by -0.40, +0.03 and +0.02.

## The whole mesh saved far less than the replay
The first whole rooms saved 0 to 135 kbps, where the replay had saved 290.

- **Wrong guess:** that a day's rooms have two heads. On virtual time they soon get a head for each group, and each of those uses its own group's high band. So few members can drop theirs.
- The replay gave every stream a weight for every high band. But in a room of eight heads, a member's high band serves one of them, and may be 9 dB coarser. Members now work out from the plan which heads use it (`protocol/head_inputs.py`).
  A head still reports a guess for the bands that it does not use. A member that a new plan makes wide then has its gains at once, and no head learns from noise.
- A third of a keynote's blocks were too loud for their filter, and went plain. A filtered block now gets coarser until it takes three quarters of the ration.
- Members went plain at each new head, until it had reported. A new head now has 4 s for that, and a standby measures too.

| Members' bytes a block, in the first 45 to 50 s of development rooms | Reception 8102 | Board 8100 | Keynote 8101 |
|---|--:|--:|--:|
| Plain | 307 | 317 | 316 |
| First built | 260 | | |
| High bands by the heads that use them, and a step 2 dB coarser | 225 | 232 | 255 |
| **And three quarters of the ration, and time for a new head** | 214 | 212 | 217 |

The ration has a price in a very clean room: the tests' toy room gains 22.2 dB where it gained 22.7.

## 40 paired rooms
`micmesh day --real --first-seed 960000 --rooms 40 --no-words`, with the reported speech and noises, at e3442674 and with only the change of 0845175e on top of it.
Today the comparison is `--signals plain` against the default. Each room ran once in each way, and a ± is the standard error of the paired change. The settings were fixed before these rooms were played.

| | Gain, dB | Worst room | Mean air, kbps | Misses | Median peak, kbps | Rooms over 3,800 |
|---|--:|--:|--:|--:|--:|--:|
| Keynotes | +0.08 ± 0.74 | -2.1 | -285 | 24 to 15 | 2,956 to 2,696 | 0 |
| Panels | -0.22 ± 0.37 | -2.3 | -239 | 15 to 36 | 3,153 to 2,956 | 0 |
| Boards | -0.84 ± 0.44 | -2.9 | -211 | 31 to 23 | 3,342 to 3,021 | 0 |
| Workshops | 0.00 ± 0.35 | -1.0 | -217 | 17 to 12 | 3,753 to 3,553 | 3 to 1 |
| Receptions | +0.30 ± 0.17 | -0.4 | -152 | 36 to 16 | 4,122 to 3,890 | 8 to 6 |
| **All** | **-0.14 ± 0.20** | | **-221 ± 9** | **123 to 102** | | 11 to 7 |

The bar was a gain within 0.2 dB, no more misses, and 200 kbps. The mean meets it, but a loss of 0.5 dB is not ruled out: it stood at -0.24 after 34 rooms, and the median room's gain fell from 9.0 to 8.6 dB.
Degraded frames fell from 1.94 to 1.68%, and late ones from 0.08 to 0.02%. Ghosts were 45 both times. The delay fell by 4 ms at the median, and by 9 at the 99th percentile.

`crashes`, `partitions` and `wifi` ran once each on virtual time, with development voices and no plain run beside them. None broke a promise of labels, order or saving. They missed the 1 dB promise 1, 5 and 0 times.
In `wifi`, a member's gains were a median 2.1 dB from what the heads asked at its second update, 1.2 at its fifth and 0.6 at its twentieth.

In a warm loop on a busy machine, a plain block took 31 µs to code, a wide one 28, a narrow one 12, and a second node's 42 to 53. A member's whole slot takes about 500.

## The roofline
A datagram has about 80 bytes around its block, which is 180 kbps for 18 members that send nothing. Their plain blocks are 710 kbps more, so no filter could save more than that.
Blocks of only the low band take 75 to 120 bytes, which would save about 490. This saves 221, with the reports paid for. What is left is the high bands that a head for each group uses, and the second nodes' 3.5%.

## Where the saved air would gain most
No air has been spent yet. These are ceilings, and earlier replays.

| Use | Worth | How that is known |
|---|---|---|
| Repeats | 0.1 to 0.6 dB, if they ended every thin, late and degraded frame | The prices of `benchmarks/air.py`, in four development rooms with plain signals. Many degraded frames are not for loss. |
| 40 senders, without loudspeakers | +0.25 ± 0.14 dB, for half as much filtering again | Replays of 13 rooms with two heads, at f19b7a90. With loudspeakers they lost 0.2 dB. |
| The room track | Not measured | |

**The peaks come first.** In a development reception, the five fullest seconds were all among the first 13. The fullest had 630 kbps of fine references, 260 of passthroughs, 150 of beacons, and 760 of replication and its acks, where a usual second has about 200.
`babble` reached 3,625 in its first 40 s, counted in whole seconds. Nothing bounds live traffic by its rate, since rate control sees only a queue. A ceiling needs that.

## What is open
- Word errors. A step that suits the SNR may starve faint consonants.
- Whether any room loses over 1 dB for 2 s after a change of groups. Only replays could show that, since two runs of a whole room soon differ.
- Rooms with two heads throughout were only replayed. The guard has not been fitted to filtered signals.
- A sender's turn is still as long as a plain block's. Shorter turns would take about 5 ms off the delay, but a room that goes plain would then look congested.

## Options that were not taken
- **Filtered blocks in the archive.** It would save coding a degraded frame anew, for a new stored format. Such frames are rare, since most fallbacks are the reference.
- **Signed reports.** Each member would check up to 12 signatures a second. A report has only the room key, as the tracker's snapshots have, which steer the filter far more.
- **Only two fallbacks a group.** Any member can stand in for a drowned reference, which is [worth 0.4 dB](clearer-member.md). So each block says for itself whether it is true enough.
