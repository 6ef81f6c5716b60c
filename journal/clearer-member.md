*Current, but for its prices: [spent-streams.md](spent-streams.md) has newer ones. Commit ba10867 has its scripts, in `benchmarks/clearer_members`.*

# A knock at the reference is left to a clearer member

## The problem
The guard cost about 3.3 dB: 8.8 dB in 15 rooms of a real day, where one that knew the truth had 12.1. Some talkers lost 6 to 10 dB though
under 2% of their estimates would have missed. So we listed each such talker's dearest frames.

Many were a knock or a neighbour beside the reference. The filter removed it by 20 dB, but another microphone had hardly heard it, and
the promise is held against that one. The guard saw the risk, and sent the knock. Of the filter's misses at a foretold risk under 5%,
**83% were no worse than the reference**; another microphone led it by 5 dB in the median.

## Options
Recordings of the whole mesh in 39 rooms of a real day (seeds from 1000, training voices), with each member's estimated and true SNR.
Learned rules are boosted trees, tested on rooms that they had not seen. The gain is 9.70 dB with none of these.

| In place of a passthrough or silence | Gain, dB | Frames of speech | Of those, missed |
|---|--:|--:|--:|
| The truly best member, where it leads by 6 dB | 10.29 | 1.2% | |
| The filter's estimate at the best member, if a learned risk allows | 9.91 | 0.35% | 13 |
| That member's own signal, by a learned error | 10.36 | 0.54% | 33 |
| The same, by the filter's own estimates of SNR and noise | 10.18 | 0.34% | |
| And at most 1 frame of a talker's 100 | 10.12 | 0.28% | |
| **And only for twice the saving** | **10.09** | **0.18%** | |

A blend, by band or whole, cannot mend this: it names every microphone too, and is further from the leader than the estimate is.
An estimate at another microphone is a clean frame there, and so as risky as any clean frame. A member's signal is coded too coarsely
for the promise in one case of five, and it is a cut in the stream. So it goes out **degraded**, which is what that label means: one node's
signal, the best that could be had. The learned rule would have been a second network for 0.2 dB, part of which came from choosing quieter microphones.

In the whole mesh, 16 rooms with no reception (seeds from 1100) gained 0.9 ± 0.7 dB with the row before the last, which says little. But `degraded_share`
rose by 0.5 points, since the frame that returns to the reference is degraded too. That is why the last row was taken. The shipped cost is 25, and that row's is 20.

## The guard's other prices are at their limit
In 43 of those rooms, each at an equal number of filtered misses (140):

| | Gain, dB | Switches a minute |
|---|--:|--:|
| A saving counts against the errors of the frames that were sent, and the price is the risk's cube | 9.81 | 68 |
| Against the filter's own error, so that passthroughs do not make passthroughs look cheap | 9.89 | 75 |
| And the risk's square; its 1.5th power; the risk itself | 10.04; 9.93; 9.46 | 78; 88; 122 |
| **The square, and a switch costs 2** | **9.97** | **72** |
| A switch costs 8; 30 (both extrapolated) | 9.6; 8.3 | 42; 28 |
| Bolder for talkers who say little | +0.04 | |

**So 30 switches a minute would cost about 1.7 dB**, and was not bought. Trees that gave a second opinion on the risk, from the head's outputs and
its inputs, gained nothing at equal misses. So the head was not calibrated again, though on these rooms it overstates the risk about 2.6 times.

## A deaf head at rest
The test of the whole mesh twice missed an onset that came while its head heard no other node. In those 43 rooms:

| A resting stream opens | Such misses | Leak, dB |
|---|--:|--:|
| For a sound far above the last second's, or if its talker had a chance of 10% just before | 23 | -34.8 |
| Or a chance of 3%; of 0.5% | 21; 15 | -33.9; -27.6 |
| **For a sound far above the last few frames' (0a883ac)** | **9** | **-30.7** |

The promise outranks the leak, so open rests have the last rule, and silent rests the first.

## Wrong guesses
- **That the first row's feedback was worth 0.35 dB.** It was in 23 rooms, and 0.08 in 43.
- **That the reference is usually the wrong microphone.** One that followed the filter's own SNRs was 0.1 to 0.6 dB better. Only some presenters on
  loudspeakers, whose reference stood beside another talker, had 7 to 10 dB to gain.
