*Current for the risk head.* [one-learned-choice.md](one-learned-choice.md) replaces its rests and prices, and [clearer-member.md](clearer-member.md) adds a fourth option.

# A guard that is calibrated on the mesh

## The problem
In a replay of 30 rooms of a real day at f312ac6, the filter gained 12.0 dB and the guard left 7.7. A guard that knew the truth would have left
12.1, with no miss. So the price is all in not knowing which frames are safe.

| | keynote | panel | board | workshop | reception |
|---|--:|--:|--:|--:|--:|
| Unguarded, dB | 12.2 | 10.5 | 12.0 | 12.5 | 13.0 |
| Guarded | 8.0 | 5.8 | 7.1 | 7.8 | 9.8 |
| Guarded only while one person speaks | 9.7 | 8.2 | 8.8 | 12.4 | 13.0 |
| Unguarded misses, % | 19.8 | 17.7 | 4.6 | 1.2 | 0.5 |
| Those worse than the reference itself, % | 1.4 | 4.3 | 1.4 | 0.3 | 0.1 |

Most passthroughs are clean frames, but **three quarters of their cost is in overlap**, where one of them has the error of thirty filtered frames.
This table is from a first form of the rig, which was not kept.

## The rig
`lab/training/filter/recording.py` runs the whole mesh, and keeps what each head's risk head saw, with how each option would have fared.
`python -m benchmarks.guard_prices` then tries any price in seconds. Its gain was within about 1 dB of the checker's for most talkers, but it leaves out talkers who were never
found and frames that never came. The figures below are from 36 rooms of a real day (seeds 1000 to 1035, training voices; 114,000 checked frames), or
from the 73,000 frames that were ready first, marked *. The prices were chosen on them. [day.md](day.md) has fresh rooms.

## Options
| | Gain, dB | Misses | Leak, dB |
|---|--:|--:|--:|
| **Blends.** In the replay, with three depths; with none | 8.83; 8.81 | 95; 95 | |
| **Drowned frames.** * A passthrough whatever it holds | 9.25 | 382 | -33 |
| Silence, if it is over two thirds other sound, and that is safe | **9.84** | 394 | -34 |
| **A deaf head at rest** * opens when its microphone grows loud | 9.69 | 377 | -34 |
| Never opens | 9.65 | 382 | -42 |
| Opens only far above the last peak | **9.67** | 379 | **-41** |
| **The risk head,** as the filter's training left it, at two cautions | 9.57; 8.99 | 316; 275 | -28; -27 |
| Fitted to 250 wide rooms of the whole mesh, for 300 steps | **9.61; 8.87** | **291; 197** | -34; -30 |
| **The price,** with that head, as the risk's 1.5th power | 8.06; 9.13 | 163; 225 | -29; -31 |
| As its cube | **8.63** | **177** | -29 |
| The same, with a head fitted for 600 steps to 295 rooms | 8.70 | 171 | -30 |
| **Rests:** open at a risk of 1.2%; silent up to 35% | **8.63**; 8.96 | **177**; 329 | -29; -40 |

Blends were worth nothing, so they went (f312ac6 has them). A blend by band was not built: the post-filter already blends each cell toward the
reference, trained on the promise, and when the doubt is whose voice was removed, any share of it breaks a clean frame.

The risk head also has new evidence: each microphone's SNR over exactly the frame, and the state of the sources that got the removed sound.
Their worth was not measured apart from the training.

## The choice
Three options, a calibrated head and a steep price. **Rests stay open by default.** Silence is better in every other way, but it nearly doubles the
misses, and the day is still far from one miss in 2,000. `--rests silent` is there for a venue that prefers it.

## Wrong guesses
- **That training spans could be drawn by their last frame.** That taught the head that every rest was about to end, and leak rose to -17 dB.
- **That a fade is free.** Fading in for 4 ms caps a frame at about 16 dB, if the voice is loud already. A test of the whole mesh caught it. Now a frame fades from or
  to silence only if that adds under a quarter to its error.
- **That naming fewer microphones would make most frames safe.** Against the reference alone, the doubtful frames' risk is only 2.5 times lower.

## What is left
- The shipped head was fitted by a script that calls `record_seed` and `calibrate`, on 250 of the seeds 50000 to 50363, which the weights list.
  `train filter --calibrate` and `--average-with` have since run from end to end ([danse-between-groups.md](danse-between-groups.md)); the rig's `--record` has not.
- Switches are about 75 a minute, where the aim is 30. A switch cost of 2 gave 50 for 0.3 dB, before drowned frames were muted.
- A passthrough still begins abruptly, since it must be its node's signal.
- Under loudspeakers, most of a presenter's frames are passthroughs.
