*Current.* Its weights and its handling of loudspeakers have since been replaced: see [wide-rooms.md](wide-rooms.md) and [loudspeakers.md](loudspeakers.md).

# One tracker in place of 163 conditions

**The problem.** The tracker of [grouping.md](replaced/grouping.md) and [walking.md](replaced/walking.md) had grown by a rule for each bug,
and its rules described seated talkers with ideal microphones. In a real day's rooms it made nine ghosts a room, refused
loudspeakers, and covered under half of the speech in a room whose responses were measured.

**The choice.** Detect first, with no opinion of who anyone is. Let one small net judge each detection, and another give
the odds that two tracks are one talker's. Then decide as a textbook tracker does. [docs/internals/tracking.md](../docs/internals/tracking.md)
has the steps. The deciding part (`tracker.py`, `track.py`) is 301 lines with 27 constants, and `pairs.py` adds 97 lines.

## The rig

`micmesh replay-tracker` plays recorded sketches, with clock errors and losses, to the tracker alone. *Covered* is the share
of a talker's speech energy during which their own stream pointed within 0.6 m of them. *Gain* supposes a filter that adds
12 dB to the reference in covered speech and loses the rest, so 12 is a perfect tracker and it is not the mesh's gain.
A *double* includes the stream that a walker left behind. A *flawed* room has a ghost, a double, a mixed stream or a change.
The gateway's verdicts on voices are not replayed, so every swap of seats is left to the tracker.

## Before and after

Version 0.2's tracker, then ee1a6e6. Readers and rooms (seeds 8100 to 8312) that nothing was trained or tuned on; means.
The noises were unseen by the detection net, but not by the association net.

| rooms | gain, dB | covered | ghosts | doubles | mixed | changes | found after, s | flawed |
|---|---|---|---|---|---|---|---|---|
| 50 of a real day | 5.5, **9.1** | 87, **96%** | 9.0, **0.14** | 0.74, **0.86** | 0.30, **0.38** | 1.3, **0.9** | 3.1, **1.5** | 50, **21** |
| 25 of a tidy day | 9.7, **9.8** | 98, **98%** | 0.04, **0** | 0.56, **0.28** | 0, **0.12** | 0.76, **0.24** | 1.7, **1.2** | 15, **8** |
| 4 where everyone moves | 3.1, **6.9** | 84, **95%** | 0, **0.75** | 4.0, **3.0** | 0.75, **0.5** | 4.5, **2.8** | 1.8, **1.3** | 4, **4** |
| 3 with 30 clatters a minute | 5.0, **11.9** | 88, **100%** | 23, **0.3** | 0, 0 | 0, 0 | 8, **0** | 1.7, **1.1** | 3, **1** |
| 3 with applause | 10.0, **11.5** | 98, **100%** | 7.7, **0** | 0, 0 | 0, 0 | 1.3, **0** | 1.4, **1.2** | 3, **0** |
| 3 with handled nodes | 8.3, **10.0** | 100, 100% | 0, 0 | 0, **0.3** | 0, 0 | 0, 0 | 1.3, **1.1** | 0, **1** |
| 3 restless, with unlike microphones | 9.5, **11.6** | 99, **100%** | 0, 0 | 2.3, **0** | 0, 0 | 5, **0** | 1.8, **1.1** | 3, **0** |
| 3 with a distant, amplified presenter | 8.9, **11.5** | 92, **100%** | 0, 0 | 0, **1** | 0, 0 | 0, **1.3** | 1.5, **1.3** | 0, **1** |
| 3 with a roving microphone | 3.3, **10.3** | 79, **98%** | 0, 0 | 4.3, **2** | 1.3, **0** | 5, **0.7** | 1.6, **1.3** | 3, **3** |
| 3 of Otala's responses | -0.4, **9.3** | 46, **96%** | 0, 0 | 0, **0.3** | 0, **0.3** | 2, **0.3** | 9.7, **1.4** | 3, **2** |

Otala is not wholly unseen: filters cut from it colour the microphones of a fifth of the training rooms. In eight rooms
of the audit's own simulator, gain went from 9.5 to 11.4 dB. One afternoon of 20 minutes went from 8.5 to 10.0, with no flaw.
The tracker costs 0.11 of a core, and 0.16 with a roving microphone; the old one cost 0.03.

In the whole mesh on virtual time, with the filter of that moment, the ten keynotes and ten panels of a real day (first seed
1000, training readers) gained 2.1 ± 0.7 dB from 507b806's tracker to ee1a6e6's: medians went from 5.4 to 7.0 dB and from
3.1 to 6.2. Misses of the 1 dB promise did not fall (802, then 954), and 13 of the 20 rooms still had a ghost, a change
or a mixed stream.

## Designs for association

On 100 other rooms of the same kinds (seeds 7100 to 7312), which the thresholds were chosen on.

| design | gain, dB | doubles | mixed | changes | flawed |
|---|---|---|---|---|---|
| Rules, as in 0.2 (with its own detector) | 6.4 | 0.84 | 0.21 | 1.9 | 76 |
| A motion model with 11 fitted numbers: heavy-tailed straying, unheard moves, and the voice (496c70f) | 7.7 | 2.2 | 0.92 | 6.2 | 73 |
| A net over the set of nodes, with one place a track (507b806) | 9.2 | 0.50 | 0.22 | 1.4 | 35 |
| The net, with the mouth kept apart from the loudspeakers (e3977cd) | 9.8 | 0.74 | 0.29 | 0.87 | 39 |
| **And with loans, longer odds, and more kinds of training room (ee1a6e6)** | **10.1** | **0.46** | **0.14** | **0.31** | **32** |

The second and fourth rows differ only in the function that gives the odds; both were fitted by the same command. The
model sees a place as one number, its distance, and lost most in workshops (3.1 against 9.0 dB). The net also sees which
nodes agree and which are lifted, which is the likely reason. The model's thresholds were not tuned apart.

**Loans.** Being slow to join two tracks is what stops mixed streams, but alone it costs changes. With e3977cd's weights:

| | gain, dB | mixed | changes |
|---|---|---|---|
| Assign at even odds | 9.8 | 0.29 | 0.87 |
| Assign at log odds of 3 | 10.3 | 0.10 | 1.9 |
| The same, and lend the stream meanwhile (with a stricter detection threshold too) | 10.3 | 0.11 | 1.4 |

Training the net on the tracks that loans make, and waiting six hearings, brought changes down to 0.3.

## Wrong guesses

- **That onsets would matter.** Weighting bins where the level rises found no more talkers (recall 0.975 against 0.979).
- **That a talker has one best detection.** Through loudspeakers there are two, the net could not guess which the label
  would prefer, and believed neither: such a presenter waited up to 7 s for a stream. Now it is asked which is clearest,
  and separately which is at the mouth.
- **That a doubtful detection could still move a known track.** Letting in those down to log odds of -3 lost 0.2 dB and added changes.
- **That a set of nodes generalises by itself.** Trained on 4 to 60 nodes, the first version found nobody with 2 or 3. With
  two, the detector itself gave every cell no weight. Rooms are now also thinned to as few as two nodes.

Starting from the known tracks is worth keeping: without it, recall in a workshop fell from 0.99 to 0.92.

## The weights

`micmesh train-tracker --seeds 30000 32000`, then `--fit`: 2,000 rooms of 80 s, and thinned copies of 1,422 of them. The
association net learns only in rooms whose readers and noises the detection net never met. A fresh run will not give the
same bytes. The first 1,120 rooms were rendered before a roving microphone could change hands within a turn, and the
net was fitted with `detection=-3`, `assignment=2.5` and `patience=4`, which were tuned afterwards.

## What is left

- **Tidy rooms gained almost nothing**, and now and then have a mixed stream, which the old rules avoided.
- **A talker who moves in silence loses about a second**, of which 0.4 s passes before any sketch can be acted on. For a
  presenter with a good microphone, 1% of lost speech is most of the gain. Paths are half a second old, and are not extrapolated.
- **Panels with a roving microphone** are the worst kind (5.5 dB over all real panels). Holders who sit side by side
  differ only in a faint mouth and a weak embedding.
- **A handled node stays the reference for about 0.6 s**, so half of that hazard's cost remains.
- A snapshot holds neither the mouth nor a lender, so a new coordinator forgets both.
