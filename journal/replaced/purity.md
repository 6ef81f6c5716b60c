*Replaced by [spent-streams.md](../spent-streams.md),* but for what backfill and lost frames keep out. It follows [holders.md](../holders.md) and [guard-on-the-mesh.md](../guard-on-the-mesh.md).

# Keeping a presenter out of a questioner's stream

## The problem
Loudspeakers can make a presenter ten times as loud at a questioner's microphone as the questioner. A person who asks one question has
about a hundred frames of speech, so a dozen frames of the presenter outweigh them. Such a stream is wrong for a listener, and the checker
gives it to the presenter: every silent frame in the presenter's turns is then a miss ([N291](../bugs/N291-two-judges-of-whose-a-stream-is.md)). Single rooms missed over 1,000 times.

The other voice came in five ways. Each was the largest in some stream:

| Way | Why |
|---|---|
| Backfill | First words are a bare microphone, and the last turn often overlaps them. |
| An open rest | Behind loudspeakers, silence has a few percent of risk whoever speaks. |
| A pause, or a doubt | Both go out as the passthrough once the estimate's risk is over about 1%. |
| A deaf head | One that has lost the others' signals opened its rest for any rise of its own microphone. |
| A lost frame | The gateway's fallback is a bare microphone. One such frame in two minutes is a leak of -27 dB. |

## The rig
Rooms of the real day were run in the whole mesh, with training readers, and each guard's inputs were kept. For each frame, the estimate's and the reference's
products with every talker's image were kept too. A policy can then be replayed in a second, with the checker's two rules of ownership. With the recorded choices, the replay gave the checker's
misses, to within one in each room that was compared. The rig was not kept.

**A replay flatters.** Nothing feeds back, and any change sends the whole mesh down another path. Room 3026 had 214 misses at 419c8d74, and 205 and 3 with two
nearly equal guards. So the replay chose the design, and only [fresh rooms](#fresh-rooms) can judge it.

## Each change by itself
Replays of 419c8d74 in 8 rooms with a presenter (13,643 checked frames) and 7 with a roving microphone (11,142), of seeds 3000 to 3101. The prices were chosen on these rooms.
SNR is the streams' own, as a mean over talkers.

| | Presenter: misses | leak, dB | SNR, dB | Roving: misses | leak, dB | SNR, dB |
|---|--:|--:|--:|--:|--:|--:|
| 419c8d74 | 1,053 | -19.7 | 10.6 | 413 | -14.3 | 8.4 |
| Backfill begins after the loudspeakers' last other voice | 1,053 | -19.9 | 10.6 | 267 | -14.4 | 8.5 |
| A rest opens at 15% | 42 | -20.6 | 11.5 | 464 | -16.5 | 8.4 |
| A deaf head keeps its rest | 1,057 | -26.8 | 10.6 | 416 | -16.4 | 8.4 |
| A leak is priced by the stream's purity | 52 | -20.4 | 11.6 | 235 | -16.6 | 9.5 |
| The gateway covers one lost frame with silence | 1,053 | -21.9 | 10.6 | 414 | -14.6 | 8.4 |
| **All five** | **51** | **-44.8** | **11.6** | **113** | **-26.1** | **9.7** |
| All but the backfill | 51 | -40.4 | 11.6 | 244 | -25.3 | 9.4 |
| All but the purity | 38 | -44.4 | 11.6 | 338 | -24.8 | 8.4 |
| All but the gateway's | 51 | -35.1 | 11.6 | 113 | -23.8 | 9.7 |
| The first proposal: the backfill, and silent rests (35%) | 54 | -31.5 | 11.5 | 381 | -18.2 | 8.5 |

Leak is a mean of decibels with a floor of -90, so a few streams with no leak at all move it far. Trimming the backfill drops 6% of the clean first words of all rooms.
Purity and the gateway's silence also apply with no loudspeakers. In 9 such rooms, purity took misses from 48 to 13, all in one stream, and the silence took leak from -26.3 to -27.2 dB.

## The choice
All five. Heads learn who uses the loudspeakers from the tracks' snapshots, which already count amplified hearings, so the protocol is as it was.
The rule is by person, and not by the moment: the tracker names a new holder most of a second late, and that second is the loudest leak.

**Purity** is the main idea. A leak costs little in a stream that has had minutes of its own talker, and everything in one that has had five seconds.
So the guard adds up the own and the other energy that it has sent, as its risk head foretold them. The risk that it takes to mute a drowned frame grows with the product of the stream's impurity and the frame's addition to it.

## What failed
| | Result, in replays |
|---|---|
| One price on a leak's energy, for every stream under loudspeakers (37f45dc3) | 245 misses in the 15 rooms. It mended the worst streams, and cost about a dozen in each ordinary room. |
| Ignoring doubts under loudspeakers | Twice the misses in the presenters' rooms, for 1 dB less leak. |
| Muting a doubt at an added risk of 20%; 50%; never | In 11 recordings of roving panels: 517; 400; 305 misses. But with never, one questioner's stream was again on the edge of being the presenter's. 50% stands. |
| Opening a stream whenever the tracker hears its place, even if the filter hears a rival | 4 misses fewer of 517. When the filter has lost a talker, so has the tracker. |
| The loudspeakers' rules in every room | 7 rooms without them leaked 15 dB less, but a room with no trouble went from 5 misses to 12. |
| Ending backfill at the last frame that the candidate's head found drowned | It dropped 9 to 18% more of the clean first words. One room lost its 93 misses, and another then had 51. |
| Capping backfill's energy at 60 usual frames, while another stream is active | It mended that room for 0.4% of the clean first words. At 25 another room had 52. That is one room in 13, and needs a talker's level in the plan, so it was not built. |

**Wrong guess:** that backfill and rests were the whole leak. With both mended, a handful of lost and deaf frames still held it at -26 dB.

## Fresh rooms
The real day of seeds 910000 to 910099, with the readers that nothing is trained on, at 419c8d74 and at 731cd3bd. **The day was not finished**: the machine was half as fast as planned.
The old code played 80 rooms, all but the workshops, and the new code 19 of those. Those are the ones that finished first, so they are no random sample. 731cd3bd also has the first brakes on overload, and the guard against dozing clients.

```sh
micmesh day --first-seed 910000 --real --no-words --speech SPEECH --noises NOISES --out DIR
```

| Pairs: old, new | Misses | `snr_checked` | Worst room | Gain, dB | Leak, dB | Degraded, % | Ghosts |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3 with a presenter | 409, 432 | 5,220, 5,317 | 408, 423 | 7.0, 8.2 | -26.7, -40.9 | 1.06, 1.17 | 2, 2 |
| 2 with a roving microphone | 149, 120 | 3,020, 3,047 | 141, 116 | 1.2, 2.6 | -12.7, -18.9 | 1.16, 1.14 | 2, 3 |
| 7 boards | 22, 30 | 12,735, 12,715 | 9, 13 | 8.8, 9.1 | -25.4, -29.4 | 1.06, 0.98 | 1, 1 |
| 7 receptions | 23, 35 | 62,283, 62,093 | 8, 15 | 10.5, 10.3 | -29.2, -30.0 | 0.35, 0.47 | 1, 3 |
| **All 19** | **603, 617** | 83,258, 83,172 | 408, 423 | 8.3, 8.7 (+0.4 ± 0.3) | -25.6, -30.3 | 0.81, 0.84 | 6, 9 |

**In these rooms the leak fell, and the misses did not.** Two rooms have 539 of the 617: panels 910026 and 910006, which missed about as often before. [P60](../bugs/P60-a-talker-who-broke-in-was-muted.md) and [P61](../bugs/P61-neighbours-behind-a-roving-microphone.md) trace them.
The 423 of the first are over the 50 that a room should have, and are by themselves most of what a whole day may have at 1 in 700. The other 17 rooms went from 54 misses to 78.

The old code missed 2,526 of 259,365 frames in its 80 rooms, or 1 in 103. Seven rooms had over 50: 910000 (689), 910006 (141), 910026 (408), 910065 (738), 910066 (129), 910076 (168) and 910087 (64).
Five of those have not been played by the new code. Its 23 rooms with a presenter leaked -21.5 dB.

In development, the whole mesh played 9 rooms with a presenter under one form of this guard or another, and none missed over 7 times. Room 3000 went from 1,032 misses to 4, and from 0.0 dB of gain to 6.9.
Roving panels stay poor. In the two that missed over 100 times, a talker had two streams, and the filter fed only one. That is a mistake of identity, and no guard mends it.
