*Current.*

# Two people at one place

**The problem.** In an echoing hall with three walkers ([L1](bugs/L1-neighbours-lose-their-streams.md)), a talker's stream ended whenever somebody took their track.
Sixteen such halls were traced offline. Half of all misses of the 1 dB promise were in two of them, where walkers stopped within 0.8 m of each other and the tracker heard one place.
In one, two people went through ten streams and five wrong links. Most other misses were a silent walker's first half second at a new place.

**The choice.** A person keeps their stream while they have no track. [docs/internals/identity.md](../docs/internals/identity.md#two-people-at-one-place) says how.

## Each change by itself

Replays of halls 8200 to 8215 by `benchmarks.identity`, which now acts five frames late, as a mesh does, and counts muted first words. It has silent rests, and no radio or backfill.
These halls have the readers of `speech/`, since they are the ones that showed the bug. Totals, but intrusion and leak are means.

| | Misses | Changes of stream | Wrong links | Intrusion, s | Leak, dB |
|---|--:|--:|--:|--:|--:|
| None of them | 489 | 12 | 5 | 6.8 | -38.5 |
| A stream waits | 639 | 7 | 2 | 7.2 | -38.4 |
| A turn is cut where the voice changes | 408 | 12 | 1 | 6.0 | -38.6 |
| Sharers are doubted, until a segment is the holder's by e^12 | 426 | 12 | 5 | 8.6 | -38.5 |
| Better odds for whoever lost that very seat | 476 | 14 | 5 | 7.1 | -38.3 |
| Doubts from the tracker alone, before a place is confirmed | 448 | 12 | 5 | 7.6 | -36.8 |
| A newcomer waits for a second segment (not kept) | 598 | 9 | 3 | 7.0 | -38.5 |
| All six: the first form (eb9cf802) | 329 | 4 | 0 | 10.1 | -36.7 |
| **The first five, with e^3 for e^12** | **367** | **7** | **0** | **8.5** | **-36.8** |

A waiting stream alone adds misses, since a stream that has ended promises nothing. Before and after, in rooms with held-out readers of `voices/`:

| | Misses | Changes | Ghosts | Wrong talker | Intrusion, s | SNR, dB | Leak, dB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 12 halls | 357, 309 | 4, 5 | 0, 3 | 1.8%, 1.8% | 5.8, 7.1 | 20.4, 20.4 | -41, -39 |
| 20 ordinary rooms (6400 to 6419) | 146, 145 | 4, 1 | 0, 2 | 1.2%, 1.3% | 3.8, 4.6 | 16.0, 16.1 | -46, -45 |

So ordinary rooms keep their SNR and change streams less, for 0.8 s more of intrusion. They were not run as a whole mesh.

## In the whole mesh

16 fresh halls (8300 to 8315) of 21 by 14 m, with 54 nodes, 6 talkers and the readers of `speech/`, for 150 s on virtual time. The two forms were put on 93fe5ed4, so they also have its other changes.

| | Gain, dB | Worst hall | Halls under 4 dB | Worst talker, mean | Misses | In the median hall | Changes | Wrong links | Intrusion, s | `first_word_s` | `snr_checked` | Degraded |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 419c8d74 | 5.9 | -0.9 | 2 | 1.4 | 391 | 6 | 8 | 1 | 24.7 | 1.5 | 32,185 | 0.9% |
| The first form | 5.8 | 1.9 | 2 | 1.5 | 474 | 7.5 | 6 | 0 | 22.8 | 1.8 | 32,488 | 0.9% |
| **As kept** | 6.4 | 1.9 | 2 | 2.6 | 840 | 7.5 | 3 | 0 | 18.3 | 1.5 | 32,866 | 0.9% |

**The aim was half the misses and changes, and no hall under 4 dB. The misses rose, and two halls are still under 4 dB.** The paired gain is +0.6 ± 0.3 dB.
Two halls hold 721 of the last row's misses. In each, a stream came to carry so much of a second person that the checker also holds it to their turns.
In 8311, two alike voices end 0.2 m apart; it had 229 misses before. In 8305, a walker's first stream is never joined to their second ([F4](bugs/F4-one-voice-becomes-two-people.md)); it had 16.
Hall 8308 gains 3.7 dB in every form, with few mistakes of identity.

The last row is not a clean test: its two differences from the first form were chosen after seeing these halls, and so was the rule on likely doubles below.

## What failed

- **Doubting everybody near whenever a new place sounds.** At a chance of 0.0015, not 0.05, the halls had 265 misses for 329. But their leak rose by 12 dB, and that of ordinary rooms by 8.
  Doing so only after somebody had moved saved 15 misses. Doing so only when no newcomer had come for 15 s lost 59 of the 101 that it then saved, and most of the leak stayed.
- **Doubting whoever has lost a seat.** A leaver's stream then had their successor's first words at every turn, and became that person's: 76 misses in one board room. So a place must first prove shared.
- **Believing a stranger at a taken seat only after two segments.** It saved 6 misses in the halls, and cost 110 in ordinary rooms.
- **Letting every likely double wait.** One with a second of speech can never be linked, and waited for over 80 s.

## Wrong guesses

- **That the replay would foretell the mesh.** It judges a stream for one talker. The checker also judges it for whoever fills its frames that have sound, so doubts can turn a whole stream into misses.
- **That voices were the bottleneck.** A second of filtered sound names its talker with an equal error rate of 1.5%. Mistakes begin in a turn's first 0.4 s (11%), and where two speak at one track. See [speaker-net.md](speaker-net.md).

## Wrong links under faults

Under `storm`, a room of 32 nodes and 8 talkers (seed 580001, on virtual time) had 9 `same_talker` events that joined two people. All were takeovers, within one stream of the plan. The coordinators made no link at all.

- **Seven are how the figure is defined.** A successor opens with seconds of its reference's bare signal: the frames are late, so promise 3 allows nothing else. If its talker then rests while a neighbour speaks, it is the neighbour's by all its sound.
  Promise 3 leaves such fallbacks out, and passed those seven. `wrong_same_talker` is unchanged, and `wrong_same_talker_by_chain` now stands beside it.
- **Two also broke promise 3, and were the system's.** They are the two ends of one stream. A new coordinator does not know who has spoken at once with whom. A turn matched its own talker by e^10 and another by e^5, and that opened the other's stream for 1.3 s.
  Now a turn that is more like its seat's talker must also match as that talker's whole voice.

**That did not end the breach.** Played again with the fix, and with other changes that alter its course, the room had 13 such links, and 8 by chain. Again all were takeovers, and two broke promise 3, now in another stream.
One coordinator doubted two neighbours at each other's tracks; which rule made those doubts was not traced. Nor was it traced why the figure by chain counts six that promise 3 passes.
