*Replaced by [publishing.md](../publishing.md). Commit f312ac6 has this design.*

# Protection ahead of loss

A late frame counts as silence, so a late share p holds a stream's SNR under -10 log10(p): 0.2% costs 1.2 dB at an SNR of
22 dB. A degraded frame has only its microphone's noise, which in a quiet room is a tenth to a thirtieth of that error.

## The rig
`benchmarks/lateness.py` runs the real gateway, keepers, coordinator, senders and jitter buffers on virtual time, with 24
senders and a filter of 11 ms. It gives each late or degraded frame a cause, and `--trace` prints the datagrams around it.
Half of its references are not their own heads, and its load is 5 to 10% above a real room's. Late frames come in
clusters, so a count of 30 is good to about a third.

## What the traces showed
1. **The queue was our own.** Turns were 0.75 ms, but with its MACs a signal takes 0.85 ms, and a fine one 1.3. Sketches
   began before the signals had ended. So the last 22 ms before a deadline, which the signals of a later slot share,
   had a queue of 10 to 18 ms. Turns now have their true length.
2. **Silent heads did most of the asking.** After a burst each asked for nine signals, and again before the answers came.
   Now a head whose talker is silent asks only for its reference, and a deaf one only probes.
3. **Only the last call counts.** A burst's length is exponential, so what matters is whether some answer comes just
   before the deadline. Polls had backed off by then. A deaf gateway now asks blind from 226 to 238 ms.
4. **A busy channel is never idle**, so the gateway never asked. Anything that was sent later proves a loss just as well.
5. **What is left is the gateway's deafness.** It may not publish without acks, so a burst from the first ack to the
   deadline makes a frame late: about `loss * exp(-window / burst)`. The **reserve** widens the window by 35 ms. The
   reference's own signal is on the air that much before the head's frame, and is replicated at once.

| Late; degraded, in % of talking frames | Day: 2.5% loss, 20 ms | Seminar: 3.5%, 45 ms |
|---|---|---|
| Frames (seeds 1 to 8) | 50,000 | 25,000 |
| Before | 0.19; 0.37 | 1.31; 1.66 |
| 1 to 4 | 0.10; 0.22 | 1.16; 1.08 |
| **And the reserve** (47011c1) | 0.06; 0.29 | 0.69; 1.40 |
| Delay at the 99th percentile, before and after | 213, 213 ms | 271, 240 ms |

The reserve costs 30 to 50 kbps, so it stops above 3,100 kbps, at a queue, and at any congestion level. Keepers first wrote
it like any version, which halved the time that they can cover for an absent archive; a fault test caught that. They now
write it only if nothing has replaced it after 0.1 s.

## In rooms with sound
Virtual time, at 6b0d702, against the same tree without these changes. Gain moves by several dB between two runs of one
room for other reasons, so it says little here.

| Before, after | Late, % | Degraded, % | Delay at p99, ms | Gain, dB |
|---|---|---|---|---|
| A tidy day, seeds 1000 to 1014, means | 0.19, 0.09 | 0.94, 0.76 | 210, 208 | +0.1 in the median pair |
| `seminar`, four rooms | 1.39, 1.02 | 2.6, 3.0 | 273, 251 | 5.1, 6.9 |
| `wifi` | 2.4, 1.1 | 5.5, 2.0 | 307, 266 | 8.7, 12.1 |
| `babble`, after only (3,640 kbps at the peak) | 0.18 | 0.55 | 220 | 14.9 |

A lively room with 25% loss for 30 s offered 3,880 kbps at its peak. The rig's peak at that loss was 3,800 to 4,090.

In the first minute of three rooms, most degraded live frames had no frame from their head, or a head whose clock was not
yet steady; few came from splices. Those are probably streams' first moments, which was not checked.

## The floor
A gateway that has sent the head's frame to the keepers has overruled its reserve. If it then goes deaf it cannot know
which of the two stands, and may publish neither. With that, and the bursts that begin before the reserve is acknowledged,
about 0.03% of frames must be late on the day's radio, and 0.4 to 0.5% on the seminar's. Going lower takes a witness that
the gateway can hear while its radio is deaf: a second receiver, or the archive over its cable. Neither was built.

## Losses that hit every receiver
`scenarios/wifi.toml` loses 5% of datagrams for all, and its toll leaves the channel 85% full. Most slots lose a signal,
so waiting for repairs put most frames into the next slot's signals. 30,000 frames a row:

| | Late; degraded, in % | Channels | Datagrams a second |
|---|---|---|---|
| 47011c1 (two runs; the level swings between 0 and 1) | 2.7; 1.5 and 3.9; 2.2 | 18 | 1,350 |
| No last calls into a queue, and fuller `Replicate`s while there is one | 3.1; 2.2 | 21.9 | 1,437 |
| And a lower threshold for congestion (not kept) | 2.5; 2.1 | 21.3 | 1,421 |
| Or polls that repeat the unacknowledged records (not kept) | 2.8; 2.2 | 22.1 | 1,439 |
| With those polls, and no waiting for one or two signals | 1.4; 1.1 | 21.2 | 1,425 |
| And no repairs of minor nodes | 0.9; 0.9 | 20.9 | 1,383 |
| **The last two only where over 30% of slots lose a signal**, plain polls (6b0d702; 9,400 frames) | 1.1; 1.0 | 20.5 | 1,396 |

Datagrams did not become fewer. Signals (375 a second), sketches (234) and frames (125) are over 700 by themselves, so
that aim needs sketches to ride with the signals or go half as often, and one datagram for a head's silent frames.

At a lasting 25% loss, 35% of frames were late before and 31% after. Heads had spent their repairs on other nodes, and then
lacked their own reference; keeping the last 8 repairs for it gave 24% (3,700 frames). Higher congestion levels gave 27 to 28%
where level 1 gave 31, so air is not the limit there. Asking again for backfill after one round trip gave 22%, and was not kept,
since it would repeat whole batches after an outage.

## Wrong guesses
- **That copies would help**: frames or references sent twice, or parity. Against bursts a copy helps only if it comes
  late, and a blind request does that at a fortieth of the cost. The channel also has no room. They were not built.
- **That a deaf gateway should publish a splice-sensitive frame rather than give it up.** A small room's idle channel looks
  like deafness, and three tests of splices failed. Giving up 8 ms later, and asking more often, was kept.
- **That repairs should keep out of the signals' time.** A head then never recovers from a burst of 40 ms.
