*Current.*

# The tracker learns in wider rooms

**The problem.** In training every seated talker had a node within 1.2 m, no room had over ten people, and noises were of eight
kinds. With nodes at one end of a room, far talkers were taken for one another.

**The choice.** One sampler for every net (`lab/training/rooms.py`). A quarter of its rooms have nodes at one end, a fifth have 9 to
26 people, a third have 1 to 8 loudspeakers, and half have `equal_voices`. Any recorded noise may play any part, and so may
invented tones, hisses and rattles (`noises.py`). Alarms, pouring and footsteps are never trained on.

Both nets also changed. The detection net looks at each detection beside its three most coherent twins. The association net is
told by how much each track leads its rivals, and learns by playing the real tracker, with its own hints, and no longer from
detections that the truth had hinted.

## What it gained, and what it cost

The whole mesh, in pairs against the former tracker, with training readers. The rigs are in e13c97f.

| Rooms | Gain, dB | Talkers found | Misses |
|---|--:|--:|--:|
| 4 lively ones with `node_spread = 0.33` (c3291bc, and a draft of 3347f4c) | -2.7, **5.5** (+8.2 ± 0.5) | 41, **88%** | 225, **44** |
| 8 of a real day without loudspeakers (3347f4c's parent, and it) | 7.4, **6.7** (-0.7 ± 0.8) | 97, 97% | 57, **102** |

`micmesh replay tracker`, on 130 rooms (seeds 7000 to 7147): the former tracker, then nearly 3347f4c. It scores places, not people.

| Rooms | Gain, dB | Ghost tracks | Changes of track |
|---|--:|--:|--:|
| 8 with nodes at one end | 5.4, **7.9** | 0.1, **0** | 4.9, **1.9** |
| 16 roving panels | 5.4, **5.9** | 0.1, **0.8** | 7.9, **5.3** |
| 8 of them with a desk feed | -0.8, **3.9** | 0.1, **0** | 27, **3.8** |
| 16 presenters on loudspeakers | 10.0, **9.0** | 0, **0.2** | 1.5, **0.4** |
| 50 of a real day without loudspeakers | 10.0, **9.6** | 0, **0.2** | 1.1, **1.0** |
| 8 with 16 or 30 people | 11.8, 11.8 | 0, 0 | 0, **0.1** |
| 8 with only the kinds of noise that were held out | 8.5, **8.4** | 1.1, **1.5** | 2.9, **1.8** |

So the wide rooms cured what was out of range, and **ordinary rooms paid a little for it**. The invented noises did not cut the
ghosts of unseen kinds. The odds that a new track is a silent walker's are 2 to 5 lower than before (four walks, in two keynotes).
The likely reasons are that the embedding can no longer lean on a reader's recording, and that more new tracks are newcomers.

Far neighbours are still confused in 9% of hearings. Joining tracks only at a chance of 0.9 took that from 15% to 2% in three rooms,
but made 39 spare tracks in each.

## The weights

1,066 rooms of 80 s (seeds 40000 to 41199), each also with only some of its nodes: 25 core-hours to render. The detection net took
10,000 steps in 8 processes. The association net took four rounds on stored detections, and then two of real play in 32 processes.
`micmesh train tracker` now plays in every round, and the tracker's rules for ties and loudspeakers were mended after the fit, so
it will not make the same weights.

## Wrong guesses

- **That averaging gradients over four machines would be cheap.** Averaging the weights every 12 steps ran half as fast again.
- **That more seeds would find far talkers.** Six in place of three changed nothing. They are detected, and then confused: two
  people in line with the nodes differ by a few samples, no more than one does who leans.
- **That twins would agree on which of them is clearest.** A walker gives two detections of about the same height, and each was
  taken for the other's copy. A detection is now also judged without its fainter twins.
- **That a track which absorbs another has been heard.** It had not been compared again, so a far talker who was joined at every
  hearing was never confirmed, nor reported to the owner of identity.
