*Current.* It follows [holders.md](holders.md) and [guard-on-the-mesh.md](guard-on-the-mesh.md).

# Keeping a presenter out of a questioner's stream

## The problem
Loudspeakers can make a presenter ten times as loud at a questioner's microphone as the questioner. A person who asks one question has
about a hundred frames of speech, so a dozen frames of the presenter outweigh them. Such a stream is wrong for a listener, and the checker
gives it to the presenter: every silent frame in the presenter's turns is then a miss ([N291](bugs/N291-two-judges-of-whose-a-stream-is.md)). Single rooms missed over 1,000 times.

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
nearly equal guards. So the replay chose the design, and only a day of fresh rooms can judge it.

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
