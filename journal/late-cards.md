*Current.*

# Sound cards that are late, or uneven

A phone hands its sound over in uneven pieces, and each device is late by its own time. The first is mended. The second is not.

## Uneven pieces
Pieces of 20 ms that came up to 30 ms late gave captions with 97% word errors, against 21% for even ones. There were two causes.

**The sample clock saw slips.** Its quickest deliveries scatter by 2 ms, and it took 3 ms for dropped samples: 10 slips in 200 s,
and errors of rate of 200 ppm. Now the scatter sets the length of the fit, the size of a slip and an error of phase that is left
alone. In a simulation there are no slips, and the rate is right to about 20 ppm in the first 45 s, 5 until 90 s, and 1 after that.

**The coordinator saw a queue.** A signal that waited for its card looked like one that waited for the radio, so the room was
throttled until half of its frames were degraded. A signal now says how long its card held it (`held_ms`), and the rate controller
subtracts that. A node that is late for want of a processor claims nothing.

Twelve nodes as real processes, on a busy machine (`benchmarks/uneven_pipes.py`). Word errors of live captions, one run each:

| | Seed 2017 | Seed 2018 |
|---|--:|--:|
| Even pieces of 8 ms | 18% | 16% |
| Uneven, with only the rate controller mended | 31% | |
| **Uneven, with both** | **19%** | **17%** |
| Uneven, with both, and a second resampling (2b93546) | 18% | 16% |

With only the clock mended, two runs of an earlier rig had 52% and 73%. On virtual time, with perfect clocks and 2% loss, uneven
pieces take that room from 12.4 dB to 11.5, and its median delay from 123 ms to 161. Before, it had 4.7 dB.

**A wrong guess.** When mending the clock left the frames degraded, we blamed room time, which takes a node's clock for a
crystal and follows a change of rate slowly. We tried a minute of settling, and then a clock that keeps its first rate while
the sound is resampled to it. Neither helped, and the second was removed. Late delivery alone, on virtual time, showed the
real cause at once: the airtime had halved.

## A fixed delay
Nothing finds a node's delay from the sound. We first measured what finding it would be worth (`benchmarks/late_cards.py`, 717d677,
one run each). Each card is late by up to 80 ms, and *known* gives every node its true delay, to number its samples by.

| Gain, dB (ghosts) | Prompt cards | Late | Late, and known |
|---|--:|--:|--:|
| keynote 3000 | 4.0 (1) | 0.7 (1) | -3.7 (2) |
| panel 3001 | -0.4 (0) | -2.1 (3) | -3.1 (0) |
| board 3002 | 7.1 (0) | 3.5 (2) | 7.9 (1) |
| workshop 3003 | 3.9 (1) | -1.8 (3) | 2.4 (1) |
| keynote 3005 | 2.0 (3) | 9.1 (2) | not run |
| panel 3006 | 10.9 (0) | 5.3 (2) | not run |

**Late cards break the promise of order** in all six rooms: a stream jumps when its reference changes, and some frames are
later than they say. Known delays mend that, but not the gain, because 4 to 56% of frames are then degraded. Our guess is that
a head or a reference whose sound comes 70 ms late has no time left. So an estimator alone would not be enough. The next steps:

1. Keep late nodes from being heads and references, until *known* is within 1 dB.
2. Estimate the delays at the coordinator, as `offline/alignment.py` does for files.
3. Apply one only while its node is no stream's reference, and keep it on the node's disk.
