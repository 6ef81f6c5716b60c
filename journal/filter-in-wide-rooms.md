*Current.*

# Training the filter in wider rooms

## The problem
The filter had never met nodes at one end of a room, twenty talkers, a desk feed, other loudspeakers or invented noises
([wide-rooms.md](wide-rooms.md)). Its estimate also had 14 points more word errors than the clean image ([clear.md](clear.md)), and its loss
saw only SNR. And its gradient left out one term of the post-filter, which a test had been loosened to allow.

## What was tried
The innovation term now comes from the first solve, which the network's outputs in that frame do not affect. So the gradient is
exact, and its test has its strict form again. The old weights did not notice the change.

Training went on from f312ac6's weights, in 576 rooms of the wide sampler, on 94 cores for 50 minutes. The last 1,700 steps added a loss on
compressed magnitudes. `micmesh replay filter` then scored each set of weights in 30 rooms of a real day (seeds 1000 to 1029, training
voices, f312ac6's tracker, silent rests, and the prices of 1ebfb21). Misses are of filtered frames, in 105,000.

| Weights | Unguarded, dB | Caution 0.3: dB, misses | Caution 1 | Muted misses |
|---|--:|--:|--:|--:|
| f312ac6's (1ebfb21) | 11.8 | 8.9, 101 | 7.5, 38 | 470 |
| After 1,350 steps, with the rate still high | 11.4 | 9.0, 157 | 7.9, 84 | 598 |
| After 3,050 steps (bb7a51e) | 11.3 | 8.8, 122 | 7.9, 57 | 601 |
| **The mean of the first and the third (6529b95)** | **11.8** | **9.6, 115** | **8.7, 53** | **481** |

The mean gains about 0.6 dB at equal misses. It is weight-space ensembling (Wortsman and others, 2022): the two sets lie in one basin, and
their cosines are 0.84 to 0.96 in the three layers that were looked at.

**In the whole mesh the gain did not show.** In 22 rooms of those seeds, the first and the last row differed by 0.1 ± 0.4 dB, by
-0.7 ± 1.9 misses a room, and by +4 ± 2 points of word errors, at caution 0.4. Frames from one microphone fell by 4.7 ± 0.9 points. Ten
dearer rooms were stopped unfinished. The training voices have 65% word errors at the best microphone, so they are a poor test of words.

## The choice
The mean, since it is no worse in ordinary rooms, and half of it has met the wide ones. **That it is better in wide rooms was not measured apart,
and neither was the loss on magnitudes.**

## Wrong guesses
- **That wider rooms would cost ordinary ones nothing.** They cost 0.4 dB, in nearly every reception and workshop. One frame in six of the wide rooms
  misses the promise unguarded, against one in 25 of a day's. Such frames probably take most of the gradient.
- **That a better reference was the cure for clean frames.** Choosing it by the truth, each second, lowers the best microphone's lead by only about 0.4 dB.
  Under loudspeakers all microphones are about equal, and each frame has another winner, 2 dB ahead. That figure is from a script that was not kept.

A fresh run of the recipe will not give these bytes: its rooms were tracked at c64f8be, and the third stage drew its episodes from another seed.

## What is left
- Weight the rooms, so that hopeless ones teach less. Give the network rooms from the whole mesh, as the risk head has.
- A lone talker. Unguarded, the filter improves a frame by 5 dB at a reference SNR of 15 to 20 dB, and by 2 dB above 25. [lone-talker.md](lone-talker.md) has the ceiling.
- Members are still chosen by one talker's SNR, and there are still 24.
