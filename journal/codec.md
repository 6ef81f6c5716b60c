*Current, but for what [lost-gain.md](lost-gain.md) says of fine references.*

# The codec: one DCT, one step, and how few bytes will do

## The problem
Twenty-four nodes send a signal in every slot, and each byte of a signal delays every frame by 48 us. A multichannel
filter subtracts one signal from another, so it needs the waveform, not a likeness: in the prototype that the design
rests on, Opus cost 2.3 dB where a plain DCT cost 0.8.

## What there is
`dsp/codec.py` takes one DCT of a block and rounds every coefficient to one step. The error is white, and its power is
known. Bands of 32 coefficients each name a table for the entropy coder. Blocks do not overlap, so coding adds no delay
and a lost block spoils no other.

- A **signal** has a step of 0.7 times the microphone's noise floor, made coarser until it fits its ration of bytes.
- A **frame** has the step that the guard asks for, tied to the error that is in it already.
- Whatever the ration, the error stays under 3.5% of the block's quieter half, because any signal may become a degraded frame.
  A block too steep for that is marked as no fallback ([seams.md](seams.md#rounding)).
- A reference whose stream is headed by another node ignores the ration, because a plain frame is then that very signal.

## How many bytes
Whole rooms on virtual time: meeting, lively and babble, seeds 1 to 3, 50 s of LibriSpeech, no guard, 16 channels a
head. The radio had no loss and 30 Mbps, so only the coding shows. The figure is the change in `gain_db` from 480 bytes.
One room can swing by 1 dB when a talker is found a little sooner, so it is the median over rooms.

| Signals | Rooms | Median | Range | Air, lively, kbps in all |
|---|---|---|---|---|
| Up to 1,100 bytes | 3 | +0.05 | +0.03 to +0.13 | 2,880 |
| 480 bytes, the first choice | 9 | 0 | | 2,650 |
| 480 bytes, step 1.4 times the floor | 3 | -0.03 | -0.66 to +0.07 | 2,480 |
| **320 bytes** | 9 | -0.06 | -0.39 to +0.24 | 2,240 |
| 260 bytes | 9 | -0.23 | -0.80 to +1.02 | 2,070 |
| 200 bytes | 6 | -0.60 | -1.46 to -0.23 | |
| 480 bytes from 16 senders, not 24 | 9 | -0.27 | -0.86 to +0.61 | 2,180 |

So a third of the bytes were doing nothing, and many coarse signals beat a few fine ones for the same air. The lower
rows became the rations of `mesh/thrift.py`.

## Better entropy coding
About 780 blocks from each of three rooms, from the two best nodes of each talker, at the step that fits 400 bytes. The
figures are empirical entropies, side information included, so each is a little better than a real coder would be. They
are for the lively room; the other two rank the options alike.

| Model | Bytes a block |
|---|---|
| The range coder as it was | 377 |
| Its own model with ideal tables: bands of 32 | 368 |
| Bands of 8, 16, 64 | 384, 371, 370 |
| Narrow bands below, wide ones above (26 or 38 in all) | 369, 370 |
| No side information: context from the coefficients already coded | 361 |
| Two DCTs of 512, or four of 256 | 369, 372 |
| A dead zone (rounding at 0.4), with the step cut to give the same error | 364 |
| Nothing above 7.25 kHz | 353 |

None was taken. The best model saves 2% on the one in use, which by the first table is worth under 0.02 dB. Cutting the
top saves 4%, but a signal could then no longer stand in for a recording of a hiss.

**Wrong guess:** that narrow low bands would pay by resolving a voice's harmonics. What they save goes on naming their
tables.

**Wrong guess:** that a signal can be as coarse as a narrow channel demands. At 150 to 240 bytes some degraded frames
matched their microphone by only 4 to 12 dB. A flat spectrum needs about 370 bytes for 14 dB, and a vowel under half of
that, so the limit is now on each block's error and not on its size.
