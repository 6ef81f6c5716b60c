*Current.*

# Frames straddle blocks

## The problem

The first version followed the prototype: a 128 ms sine window, and frames in step with the 64 ms blocks that nodes
send. A frame was complete 128 ms after its first sample, which left 122 ms for the signals, a repair, the filter, the
frame, another repair, and the keepers' echo.

That was enough on virtual time, and not enough as real processes. With the guard off, on a quiet 8-core machine:

| | gain | delay p50 / p99 | degraded | late |
|---|---|---|---|---|
| lively, seed 2 | 12.1 dB | 192 / 241 ms | 1.3% | 0.4% |
| babble, seed 2 | 11.7 dB | 192 / 242 ms | 1.8% | 0.5% |

The same filter gave about 15 dB offline. One frame in sixty does not sound like much, but at 18 dB of SNR a late
frame, which counts as silence, has sixty times the error of a good one. On a busy machine 20% were degraded.

## Options

| | Slack won | Cost |
|---|---|---|
| Pace the air better, and overlap the repair with the echo | 10 to 15 ms | Done as well: [air.md](air.md). It does nothing for a head that is short of processor time. |
| Publish without waiting for the echo | 12 ms | Built and measured. It breaks "what a client got is what is saved": [saving.md](replaced/saving.md). |
| A 64 ms window | 64 ms | 3.4 dB in the prototype. Not built. |
| Send half blocks | about 10 ms | Twice the datagrams and wake-ups. Not built. |
| **The same 128 ms window, falling in 32 ms and not 64** | 32 ms | Frames no longer line up with signals. |

## The choice

The window still spans two blocks, so it resolves the room's echoes as before; only its overlap with the next window is
halved. The span that it completes is then the second half of one block and the first half of the next, and that span
is the frame. Nodes keep their timing, and every deadline is 32 ms further off.

The awkward part is the fallback, which used to be a signal as it stood. Coding it again at the gateway would have
added noise, and made the keepers fetch audio that they had already overheard. So a degraded frame is simply both coded
blocks, end to end (`dsp/straddle.py`), and the gateway and the keepers build the same bytes from what they hear.

The README has the figures that came of it; [filter.md](replaced/filter.md) has what the window did to the filter alone.
