*Current.*

# Room time

Every node's clock is off by up to 100 ppm, and wanders. The filter needs the *phase* between two nodes to hold still
over its memory of some seconds, from the first word of a run. A constant offset costs it nothing.

**Where it ended.** The clocks cost 0.1 to 0.2 dB of gain. `clock_error_ppm` is about 1.2, which **misses the goal of
0.5**; the reason is under "How many beacons".

Unless a table says otherwise, figures come from `tests/mesh/clock_room.py`: 16 nodes, 120 s, the lab's channel and
crystals, and 2 Mbps of other traffic. "Phase" is the rms difference between two nodes within a 20 s window, less its
mean. "Rate" is the rms difference of their one-second slopes after 30 s. Settings were tuned on seeds 0 to 5.

| radio (fresh seeds 200 to 205) | phase in 0-20 s, us | after 40 s | rate, ppm | air in 0-5 s, kbps | after 60 s |
|---|---|---|---|---|---|
| default: jitter 2 ms, loss 2% | 17 | 6.6 | 1.18 | 140 | 44 |
| no jitter | 3.0 | 2.7 | 0.47 | 140 | 44 |
| jitter 0.5 ms | 8.4 | 4.2 | 0.78 | 140 | 44 |
| jitter 10 ms | 42 | 9.8 | 1.72 | 140 | 105 |
| loss 25% | 21 | 6.3 | 1.16 | 140 | 47 |
| sender late by about 0.2 ms, unstamped | 35 | 9.8 | 1.81 | 140 | 50 |
| by about 1 ms | 172 | 28 | 4.85 | 140 | 125 |
| no wander | 17 | 5.0 | 0.94 | 140 | 44 |
| wander 5 ppm | 18 | 19 | 3.22 | 140 | 51 |

A room of 40 is locked 1.1 s after boot, a restarted node after 0.5 s, and the gateway is within 0.2 ms of the source.

## The estimator
Delay only ever makes a beacon late, so the information is all in the quickest few. `roomtime/edge.py` is a Kalman
filter whose measurement is "somewhere under this edge", and which looks only at beacons within 0.8 ms of it. It needs
no model of the jitter, and coasts by itself when the queue is full. A convex hull was not built: the stamps have 20 us
of noise, and at 219 beacons a second that blur, not the gaps between quick beacons, is the limit.

That was the first wrong guess. We expected the error to fall as 1/n. It falls about as 1/sqrt(n) at first, and far more
slowly once wander sets the memory.

The first version (79d9566) tracked offset and drift. Tracking the trend of the drift too (6d8a8b4) was meant to reach
0.5 ppm and did not. It is kept because a crystal's drift does have a trend, but we have no like-for-like figure that
shows a gain.

## How many beacons
Gain is that of the filter alone on 24 microphones, given the true groups, with each microphone resampled by the
timekeepers' own errors: 90 s, 8 LibriSpeech talkers swaying 3 cm, one scene each.

| beacons a second | kbps | rate, ppm (seeds 0 to 2) | gain, 3 at once | gain, meeting |
|---|---|---|---|---|
| perfect clocks | | 0 | 14.29 | 15.61 |
| 875 | 550 | 0.60 | | |
| 438 | 277 | 0.66 | | |
| 219 throughout (12ea4ca) | 141 | 0.79 | 14.19 | 15.41 |
| **219 while any follower doubts its drift by 1 ppm, then 62** | 141, then 44 | 1.13 (seeds 0 to 5) | 14.17 | 15.41 |
| 62 throughout | 43 | 1.26 | 14.00 | 14.96 |
| 219, with 10 ms of jitter | 141 | 1.4 to 1.7 | 13.80 | 15.11 |
| a constant 1 ppm in each node, for scale | | 1.4 | 13.96 | 15.13 |

The extra ones have a topic of their own, which a node leaves once it is sure; and after a room's first 30 s a spare asks
for them only down to 5 ppm. Before that, one rebooted node made all 60 open 219 a second.

Dense beacons matter at the start and nowhere else. Kept up, they buy 0.02 dB for 100 kbps and about 0.11 of a core a
room (a beacon costs each receiver 12 us, lab included). Even 550 kbps does not reach 0.5 ppm, because the lab's
crystals change their rate by about 0.02 ppm a second. The goal was set for talkers who sit still, for whom 1 ppm cost
1.2 dB; one who sways already moves the phase by more than the clocks do. So we spend the air and CPU elsewhere.

## Trimming the rate by coherence: measured, and left out
The plan was for coherence to trim what the beacons leave. We gave the best-known estimator (the rate that maximises the
coherence of two nodes' sketches) its best case: near pairs, and perfect clocks with no wander, so that all it finds is
its own error. Rms ppm, in three 90 s scenes:

| window | meeting | 3 at once | 6.5 at once | beacons, default radio | beacons, 10 ms of jitter |
|---|---|---|---|---|---|
| 10 s | 7.3 | 5.2 | 2.0 | 3.2 (at 5 to 15 s) | 8.1 |
| 30 s | 1.4 | 0.7 | 0.5 | 1.2 (at 15 to 30 s) | 2.4 |
| 60 s | 0.30 | 0.24 | 0.16 | 1.2 (after 30 s) | 1.7 |

The long windows look better than they are. They give the mean rate of the window, which is 15 or 30 s old, and by then
two crystals have moved apart by roughly 0.5 or 1 ppm. In the first seconds, where the loss is, coherence is no better
than beacons unless the room is a babble. It might win at large jitter, but perfect clocks would gain only 0.5 dB even
there, and 0.1 to 0.2 dB on the default radio. That did not pay for a control loop through the coordinator, in which a
talker who walks looks like a clock that drifts. The loop itself was never built.

## Real processes were three times worse
A beacon carried the time at which its step began, and left when the step ended. A room of 60 processes, on a busy
machine:

| | lateness, us: 10th, 50th, 90th percentile | phase in 0-20 s | in 60-80 s | rate in 60-80 s |
|---|---|---|---|---|
| stamped when the step began (17ed5ca) | 252, 384, 664 | 58 | 19 | 3.3 |
| stamped again by the driver as it leaves (a05b0eb) | 6, 10, 23 | 16 | 5.1 | 0.97 |
| the same room on virtual time | 0 | 16 | 5.3 | 0.96 |

Hence `Send.restamp`. All three rows have dense beacons throughout.

## Who is the source
The coordinator was to be the source. But a node that has just rebooted can win that election, and its rate is the worst
in the room. So the source has its own succession: it stays while it is heard, the surest follower stands in, and each
handover adds to a figure of doubt by which two sources settle who yields. Founding does not wait for the election
either, since nothing but time can be heard without room time (see security.md).

When the edge jumps, because the source or the radio's delay has changed, a follower takes it that its own clock was
right, and coasts for 8 s. Following the jump would move each node by its own error.

Room time's rate is not the source's, but the mean of the nodes' crystals: see [seams.md](seams.md#clocks).

## Bugs, each now a test
- A station that booted behind a queue locked 17 to 63 ms wrong: beacons alone cannot tell a queue from an offset. It
  now locks only when its own round trip matches the source's least delay, and gives up a time that is shown to be 3 ms
  out. A first fix matched an old round trip with an old delay, and was 41 ms wrong.
- A full queue is a sharp edge too, but not the same both ways, and that unlocked nodes whose clocks were right.
- A station that took up another founding spoke in it at once, but kept its old clock for half a second.
- A new source took its first two round trips, both queued, for a delay of 11 ms, and a booting node stepped twice. It
  now raises the delay only after 4 s of them.
- A wrong first guess of drift could lose the edge, find it again, and keep the guess.

## What is still weak
In 100 random spells of bad radio (mostly a channel too narrow for its load, with jitter up to 30 ms and loss up to 30%),
nodes that were already locked stayed within 2.1 ms. A node that *booted* in the spell was out by 1.3 ms in the median
and 13 ms at worst, and took 2.8 s to lock, 18 s at worst. At 25% loss, half of the rooms of 40 had a node step once
while booting. Two sources that have parted by more than 3 ms step rather than slew.

## Resampling
`dsp/resample.py` uses that the fraction of a sample barely moves within a block: one 41-tap sinc, as a cubic in that
movement, is one matrix product. It took 39 us a block in a hot loop, but about twice that in a node that has just
woken, so the loop is now in C (`cpu.md`).
