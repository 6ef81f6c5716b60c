*Current.* It follows [loudspeakers.md](loudspeakers.md), and replaces that page's handling of the desk.

# Roving microphones, desks and far talkers

**The problem.** Roving panels read -3 dB with 140% word errors, and a desk feed made them worse. With nodes at one end, a fifth of the talkers were never found.

**The choice.** A resting stream weighs what would leak in before it opens (33508d8). A mouth is found over its whole turn, the overlap of
paths is added to the association net's odds, and the desk goes round the filter (a0810fc). [docs/internals/tracking.md](../docs/internals/tracking.md#loudspeakers) has the steps.

*Replays* below are of one filter with the real tracker and identity, training readers and seeds 7700 to 7771. The rigs are in ff84b58; they need the identity of bab3f94.

## The bottleneck was the open rest, and then the tracker

| 10 roving panels, replayed: gain, dB | Open rests | Silent rests | Unguarded |
|---|--:|--:|--:|
| The tracker | -0.3 | 1.5 | 3.4 |
| The truth's mouths | 1.2 | 5.7 | 10.0 |

Loudspeakers make every voice as loud at a reference as its own talker's. So an open rest filled with others until the checker gave the stream to nobody.

| A rest ends at a risk of | Those panels: dB, misses in a room | 8 presenters' keynotes, dB | 10 ordinary rooms: misses in a room |
|---|--:|--:|--:|
| 1.2% | -0.3, 11 | 5.4 | 0.4 |
| 8% | 1.5, 20 | 7.3 | |
| 35%, which is a silent rest | 1.5, 34 | 7.4 | 4.0 |
| 1.2%, raised by what has leaked in lately (six settings) | 1.2 to 1.5, 15 to 31 | 6.9 to 7.0 | |
| **1.2%, raised by the reference's energy** | **1.6, 17** | **7.3** | **1.0** |

## The tracker

| 10 roving panels: share of amplified windows | Mouth right | Mouth wrong | On another's track |
|---|--:|--:|--:|
| Half a second at a time | 61% | 5% | 9.2% |
| Windows added up over a turn | 78% | 2% | 8.2% |
| And the overlap of paths | 80% | 2% | 5.4% |
| **And no lead over 43 ms, where early echoes pass for mouths** | **81%** | **1%** | **5.0%** |

The net's `spread` is often 0 for two mouths that are metres apart, when they share one strong path. The overlap leaves that path out.
Presenters are exempt, because they walk: without that, their keynotes lost 0.5 dB and missed 23 times a room, against 5.

A far talker's lean changes their paths by under two samples, and their neighbour differs by more. In 12 replayed rooms with `node_spread = 0.33`, the net alone gained 7.7 dB.
With an overlap that is even at 0.55 they gained 8.2, and **at 0.65, 10.0**. At 0.72, six of them lost 0.5 dB again.

## The desk

| Roving panels 7700 and 7701 with a desk, replayed | Gain, dB | Misses in a room |
|---|--:|--:|
| The desk is the filter's reference for the holder | 1.9 | 34 |
| The filter hears it, but not as a reference | 2.1 | 21 |
| **The filter never hears it, and says when to mute it** | **5.5** | **10** |

Four presenters with a desk paid for that: 5.9 dB against 6.7. The desk is their best microphone by so much that a few frames from the room cost 9 dB, and one who walked had several tracks.

## In the whole mesh

Fresh rooms (seeds 7800 to 7867), with the readers that nothing is trained on, in pairs: bab3f94 without the price of leaks, and then with it and a0810fc's change. Means.

| Rooms | Gain, dB | `wer` | Best microphone (median) | Talkers found | Amplified turns in one stream | Misses |
|---|--:|--:|--:|--:|--:|--:|
| 12 roving panels | -3.0, **1.8** (+4.8 ± 1.1) | 140, **82%** | 64% | 80, **96%** | 25, **66%** | 205, **163** |
| 8 with a desk | -4.6, **4.2** (+8.8 ± 2.0) | 163, **64%** | 45% | 67, **98%** | 15, **69%** | 177, **149** |
| 10 keynotes with a presenter | 6.8, **7.4** (+0.6 ± 0.6) | 59, **51%** | 44% | 100, 100% | 74, **92%** | 94, **54** |
| 8 with `node_spread = 0.33` | 7.1, **8.5** (+1.5 ± 0.8) | 69, **60%** | 96% | 81, **92%** | | 25, **166** |

Nine presenters of the ten had one stream, before and after. Eight rooms without loudspeakers (7880 to 7887, training readers) changed by -0.1 ± 0.2 dB, and missed 31 times against 21.
With silent rests, eight roving panels had 72% word errors and the desk's rooms 60%, and the latter missed 337 times.
At 0a883ac, with the present identity and guard, the first eight roving panels read 2.1 dB and 92%, against 0.6 dB and 86% above.

## Wrong guesses

- **That a head needs its own evidence of whose mouth is sounding.** At one false alarm in 100, the best of six steered statistics missed 60% of loud frames. The filter's `active` missed 1 to 21%.
- **That the tracker's word could mute the other streams.** Each of nine such rules lost gain and added misses.
- **That cancelling the loudspeakers better would show the mouth.** A learned response, or three eigenvectors, did little beside a longer window.
- **That a mouth's absolute lead would tell neighbours apart.** It is steady to a few samples, but the worst pair sat equally far from the same nodes.
- **That a presenter's reference should shun the nodes near other talkers.** It gained nothing, though the truth's choice is worth 0.9 dB in seven keynotes.

## What is left

- The desk reaches a new holder most of a second late, and whoever waits for the microphone is often sent as a passthrough of the loudspeakers.
- A desk's loudest blocks do not fit a datagram finely enough, so 7% of frames in those rooms are marked degraded (15% before).
- Desk room 7821 had one `order_degraded`, both before and after. It has not been traced.
- A mouth over a metre from every node may never be found. The association net has not been trained on the cleaner mouths.
