*Current.*

# One person speaking alone

**In short.** The filter is within 3 dB of one that is told the true covariances and powers, and the codec costs it 0.1 dB. The guard then gives
back 4.5 dB of the 4.8. None of ten cheap changes to the filter or the codec gained more than 0.1 dB through the guard, so none was kept.

## The problem
A lone talker is the commonest sound in a venue, and `solo_gain_db` is about 4. Nobody knew whether more was to be had, or where it was lost.

## The ceiling
`python -m benchmarks.lone_talker` at a7955e9. Nine rooms of a real day, a minute each, with training voices and the real tracker, and no loss on the radio.
Figures are gains over the best microphone, in dB, for the talker who speaks alone most, in only those frames (132 to 572 a room). Each is a mean of
three rooms. All six keynotes and panels happened to have loudspeakers, so these rooms are harder than a day's.

| | keynotes | panels | boards | all |
|---|--:|--:|--:|--:|
| The reference microphone | -3.3 | -1.4 | -2.4 | -2.4 |
| **The shipped filter, guarded** | -0.1 | -0.9 | 1.9 | 0.3 |
| With a guard that knows the truth | 2.0 | 1.9 | 7.9 | 3.9 |
| **Unguarded** | 4.1 | 2.2 | 8.0 | 4.8 |
| Unguarded, with no codec | 4.3 | 2.3 | 8.0 | 4.9 |
| A true mask on the reference alone | 6.0 | 2.6 | 10.1 | 6.2 |
| **True covariances and powers, 24 coded signals** | 6.5 | 4.1 | 11.7 | 7.4 |
| The same with no codec | 6.6 | 4.3 | 11.8 | 7.6 |
| No codec, and 12 of the signals again from 32 ms earlier | 6.8 | 4.7 | 11.6 | 7.7 |
| No codec, and all nodes | 7.7 | 4.8 | 12.5 | 8.3 |
| 24 coded signals, then a true mask as the post-filter | 8.0 | 5.6 | 13.2 | 9.0 |

The helped filters get the true voice and the true noise at every microphone. Their covariances are of earlier frames only, with a long and a short
memory as the shipped filter has, and their powers are those of the frame itself. They are not a bound, but a blind filter will not reach them.

- **The guard is the bottleneck.** It sends the reference in four solo frames of five, though only one in five would have missed the promise.
  The filter improves a typical frame by 3.4 dB, and in that same frame some other microphone leads the reference by 2 dB, which leaves a thin margin.
- **The reference is 2.4 dB behind the best microphone**, which is picked in hindsight. So a stream of passthroughs loses.
- **A few frames hold the error.** Half of the guarded error is in 5% of the frames, where the reference is far noisier than usual.
- **The filter's gap to the truth is in such frames too.** In two rooms where no frame surprises it (8306 and 8307) it is 0.2 and 0.5 dB.
  In 8312 one frame has 61% of the error, and the gap is 8 dB.
- **More to filter with is worth little**: 0.2 dB without the codec, 0.1 for a longer filter, and 0.7 for all 40 to 60 nodes.

## Cheap changes
The same frames and weights, with one constant changed. Figures are changes in dB, with standard errors over the nine rooms. Commit f6a1d9d has
the script in `benchmarks/once/`, with those behind the shares of frames above.

| | Unguarded | The median frame | Guarded |
|---|--:|--:|--:|
| Signals of up to 560 bytes, not 320 | +0.08 ± 0.02 | +0.08 | +0.05 ± 0.07 |
| 18 microphones above 1.6 kHz, not 12 | +0.04 ± 0.12 | +0.07 | -0.09 ± 0.06 |
| The short memory keeps 0.95, not 0.88 | -0.30 ± 0.21 | -0.04 | -0.01 ± 0.01 |
| The long memory keeps 0.998, not 0.995 | +0.02 ± 0.04 | -0.04 | -0.06 ± 0.05 |
| It is updated twice as often | -0.07 ± 0.07 | -0.02 | +0.07 ± 0.06 |
| A seventh of its diagonal loading | +0.12 ± 0.13 | 0.00 | 0.00 ± 0.00 |
| Each microphone's own noise is 5 dB less than the network says | -0.48 ± 0.41 | -0.21 | -0.15 ± 0.08 |
| The post-filter is 30% stronger | -0.21 ± 0.06 | -0.12 | +0.03 ± 0.06 |
| A talker is learned only at a 90% chance of speaking, not 50% | +0.24 ± 0.59 | -0.07 | +0.06 ± 0.06 |
| A talker under a 30% chance of being audible is left out, not under 2% | -0.08 ± 0.12 | -0.01 | +0.01 ± 0.02 |

A room of the whole mesh varies by 1 to 2 dB from run to run, so none of these could show there, and none was run there.

## Wrong guesses
- **That the codec's noise floor limits clean speech.** Its noise is independent at each microphone, so the filter averages it away, and the head's own signal is never coded.
- **That the truth's filter was worse than ours**, as the rig first said, by up to 6 dB. It had carried one reference's tail into the next one's frame.

## What is left
- A guard that is surer of clean frames. With the truth it would gain 3.6 dB, and break no promise.
- A passthrough of another microphone, in the 6% of frames where one leads the reference by over 6 dB. With the truth that is worth 1.2 dB. The guard has
  since learned to do this within the group ([docs/internals/filter.md](../docs/internals/filter.md)), and its price has changed. The guarded figures above are from before both.
