*Current.*

# Publish at once, and save behind

## The problem
Until f312ac6 no client got a frame before two keepers had echoed it, because a successor had to know what was published.
A frame then needed the radio three times, and any spell of loss at the gateway made it late. Speculation and reserves
([protection.md](replaced/protection.md)) won some of that back, and 1% of frames were still late on Wi-Fi.

## The choice
With [one author for each stream](one-author.md) nobody needs to know, so a frame goes out as soon as it is chosen. A head's
frame that has been chosen and misses its deadline, as when the gateway is paused, is chosen again as a degraded one.

`benchmarks/lateness.py` has the real protocol and no acoustics. Shares are of talking frames, over 8 seeds.

| Late, % | f312ac6 | Now (49d95b5, seeds 301 to 308, 100 s each) |
|---|--:|--:|
| day | 0.045 | 0.020 |
| wifi | 0.79 | 0.035 |
| seminar | 0.82 | 0.34 |

In the seminar, 29 of the 43 late frames came while the gateway was deaf from 160 to 240 ms. Only a second receiver would
help there. The lab's gateway has none, since that would only make the workload easier.

Whole rooms with LibriSpeech and no faults. Virtual time is the mean of seeds 301 to 308; real processes ran once each, alone
on 8 cores. The last column is 650de53 for real processes, and the same changes a few commits earlier for virtual time.

| `late_share`; `delay_p99_ms` | f312ac6 | 49d95b5 | With streams live from their start |
|---|--:|--:|--:|
| wifi, virtual | 0.010 | 0.0054; 231 | 0.0004; 210 |
| seminar, virtual | 0.009 | 0.0048; 235 | 0.0030; 231 |
| meeting, real | 0.003; 234 for the three | 0; 224 | 0; 218 |
| lively, real | | 0.0031; 240 | 0; 224 |
| babble, real | | 0.0012; 236 | 0.0008; 240 |

Babble misses the aim of 230 ms. Its 1.2% of degraded frames leave at the deadline for falling back, 238 ms, and so set the
99th percentile. Every frame of these runs was saved.

## Wrong guess: the rig tells all
In whole rooms on Wi-Fi, 0.5% of frames were still late, against the rig's 0.035%. Nearly all were in the second after a
stream opened, which the rig leaves out. The lease let out 15 of the first words and then waited for their sync. The head's
frames behind them passed their deadline, had to be fetched from a microphone, and held up yet more. Now a stream's first 48
frames do not hold its frontier back, and it fetches all up to the present before it publishes anything.
