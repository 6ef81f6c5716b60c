*Current, but [guard-on-the-mesh.md](guard-on-the-mesh.md) replaces what it says of the guard. Commit f312ac6 has its script in `benchmarks/`.*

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

Misses come in runs, so a high risk is priced above its share, as its 1.5th power. At an equal gain of about 9 dB that left
28 misses where a linear price left about 42. Holding a risk over from the last frame, or adding the risk of a thin
margin, gained nothing.

`micmesh replay-filter` with the shipped weights, in 15 rooms of the day (seeds 1000 to 1014, ten of them real) with the
tracker of 507b806. The price was chosen on these rooms, and their voices were trained on. Frames with no stream do not count.

| `--caution` | gain_db | Misses in 53,067 | Passthroughs | Switches a minute | Leak, dB |
|---|---|---|---|---|---|
| 0 | 12.3 | 1,287 | 1% | 15 | -58 |
| 0.1 | 11.3 | 119 | 15% | 46 | -48 |
| 0.3 | 10.6 | 78 | 20% | 60 | -40 |
| **1** | **9.5** | **30** | 28% | 84 | -29 |
| 3 | 7.9 | 12 | 39% | 107 | -25 |
| 10 | 6.0 | 2 | 55% | 116 | -20 |

One miss in 5,000 would take a caution of about 3. In the whole mesh that would not be enough, because most misses there come
in a few long runs, when a stream has the wrong talker. Four times the price took an earlier checkpoint's word errors in
real rooms from 1.04 to 1.22 times the best microphone's (16 and 24 rooms). So the default stays at 1, and the aim is missed.

**A rule that went.** While the tracker thought that a silent talker might have moved, 0.2 passed that talker's reference.
The new tracker says so far more often, and in two keynotes the rule leaked other voices at -14 and -7 dB. In five rooms
it left 353 misses with the rule and 174 without, which is within chance. Doubt now triples the risk instead.

**DANSE with two microphones** made no clear difference: in those five rooms, 4.5 dB with fusion and 6.7 without, but the two
workshops were within 0.4 dB, and the other three differed by mistakes of identity. The network has never trained on a fused signal.

## What is left
- Members still send the whole band, and are chosen by their SNR for one talker, not by their use to all heads.
- The network was trained on the first version of the new tracker, and its risk head on replays, not on the whole mesh.
- Training holds the post-filter's innovation term fixed. With the shipped weights that leaves out 6 to 8% of the slope in
  the gradient's test, which now holds the term fixed too.
- Every head runs the whole model in every frame, about 13 ms, even while its talker is silent.
