# A filter for mouths that move

## The problem
On the real day, 0.2 lost 1.7 dB to the best microphone ([day.md](day.md)). Its nets had seen only still mouths, its
covariances were learned from its own decisions, and its weights could not be made again. The guard was a second net,
which saw only summaries of the filter's work.

## What the covariances need
First the truth gave the talkers' powers, so that only the spatial model was on trial (`benchmarks/covariances.py`).
Gain over the reference below 1.6 kHz, in four rooms of the real day and two still ones:

| A talker's covariances | dB |
|---|---|
| One, learned over many seconds | 12.0 |
| And a diffuse part | 12.4 |
| **And a short memory of its last images** | **12.8** |
| The short memory and the diffuse part alone, with no natural gradient | 11.4 |
| All three on 16 microphones, not 24 | 12.3 |
| All three on 32, where the room's plan had that many | 13.0 |

An earlier form of the rig, in rooms at `restless = 0.5`, put the short and diffuse parts at 0.8 dB, and at 0.9 above
1.6 kHz. It also showed what does not matter. Those runs were a line changed in a script, and have no commits.

| Change | dB |
|---|---|
| The references' previous frame as 8 more channels | +0.2, for twice the arithmetic |
| The short memory keeping 0.8 or 0.96 a frame, not 0.9 | 0.0, -0.1 |
| Updating the long memory every 8 frames, not 4 | 0.0, so that is done |
| A third solve, just for learning | 0.0 |
| 16 microphones above 1.6 kHz, not 12 | +0.2 |

**Few channels against many.** I had expected a moving mouth to favour few channels, which are quicker to learn. It does
not: more were never worse. But they are worth little, 0.3 dB from 24 to 32, so the room still has 24 senders.

**The choice** is three parts for each source, each with a power that the network sets. A net that sets a forgetting
factor would need gradients through many matrix updates. Mixing a long and a short memory gives it the same freedom, and
needs a gradient only through one solve.

## One network, one source
The network is written once, against the operations that numpy and PyTorch share. Training runs the head's own
`Separator`, with the codec, lost blocks, cold starts and the real tracker's mistakes. So it learns in the states that its
own errors lead to. The solve stays in C; autograd sees a first-order expansion of it, which a test holds to finite
differences within 3%.

A core trains on about 17 frames a second. I estimated a GPU at 250 cores for this work, with new kernels to write
and its rooms to be made on 16 cores, and did not build that. So training needs only CPUs, and can use the lab's own rooms.

| Optimiser, from scratch | Step | Loss of the risk head | Gain over the reference, dB |
|---|---|---|---|
| 112 workers, gradients one step old | 250 | 7.5 | 6.0 |
| 40 workers, each step waiting for the exchange | 200 | 5.6 | 6.9 |
| **40 workers, weights extrapolated by one step** | 250 | 5.7 | 7.2 |
| 32 workers, extrapolated, at half the rate | 250 | 5.7 | 6.8 |

The middle two took the same time. These are training figures, on different shares of the rooms, and the first row had a
slightly smaller net and other loss weights: only its lag means much. With old gradients, three times the rate was worse still.

**Wrong guess:** that overlapping the exchange with the next step was free. Old gradients and momentum oscillate, and 112
workers learned no faster than 8.

## The bug that was worth a decibel
A replay warned of an infinity. Each update rescales a covariance to 1 at its reference, and used to rescale its curvature
to match. That is right if the powers are maximum-likelihood estimates. The network's are not: they are whatever gives the
least error. So the scale was off in the same direction at every update, the curvature grew without bound, and learning froze.

| The same weights, 8 rooms, unguarded | gain_db | Misses in 12,238 |
|---|---|---|
| As it was | 9.55 | 2,155 |
| The curvature is left alone | 9.84 | 2,059 |
| **And each bin is scaled to its expected size, as in Tyler's estimator** | **10.53** | **1,884** |

Six further changes to the weights, the prior and the forgetting each moved it by under 0.1 dB. Training started again.

## What the guard costs
The filter gains 10 dB on a frame whose reference has an SNR of 0 to 5 dB, 5 dB at 15 to 20, and 2 dB above 25 (an early
checkpoint). The promise compares it with the best of 24 microphones in that same frame, and over half of the unguarded
misses were worse only than some other microphone. So clean frames go out as passthroughs, and a lone talker gains little.

The guard counts an error against the stream's usual error, since `gain_db` is a mean of logarithms. Counting it against
the voice's energy gave about the same curve of gain against misses. A cost on switching takes 122 switches a minute to 88
for 0.1 dB, and to 58 for 0.5 dB.

