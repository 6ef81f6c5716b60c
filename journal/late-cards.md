*Current.*

# Sound cards that are late, or uneven

A phone hands its sound over in uneven pieces, and each device is late by its own time. The first is mended. The second
is found from the sound, but still costs 2 dB.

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
**The problem.** Cards that are each late by up to 80 ms cost a real-day room 5 dB. Neighbours no longer agree at the lags that
the tracker looks at, a stream jumps when its reference changes, and frames are later than they say. The aim was 1 dB and no
more ghosts. **It is missed.**

**The choice** is a survey ([docs/internals/time.md](../docs/internals/time.md#late-sound-cards)). The coordinator correlates three
seconds of all pairs' sketches over ±112 ms, fits a delay to each node, and tells it once. The node then cuts its blocks that much later.

`benchmarks/late_cards.py`, LibriSpeech, one run each. The mesh is that of f2d7a35, and the survey still had its first test for
lateness (below). The last two columns were compared on these same rooms.

| Gain, dB (ghosts) | Prompt cards | Late, unsurveyed | Late, true delays from boot | **Late, surveyed** | The same, avoiding the latest cards |
|---|--:|--:|--:|--:|--:|
| keynote 8600 | 11.5 | -4.8 (2) | 7.4 | 9.6 | 8.4 |
| panel 8601 | 10.4 | 9.0 | 10.0 | 8.5 (1) | 7.2 (1) |
| board 8602 | 10.1 | 6.5 (1) | 10.0 | 7.0 | 6.0 |
| workshop 8603 | 13.3 | 8.8 (4) | 11.2 | 10.6 | 10.0 (1) |
| reception 8604 | 12.8 (1) | 8.1 (3) | 12.9 | 11.7 (1) | 10.9 (1) |
| keynote 8605 | 7.7 | 3.4 | 5.0 | 4.6 (1) | 5.3 |
| panel 8606 | 8.8 | 5.7 | 5.1 | 5.5 | 2.8 |
| board 8607 | 5.6 | 2.5 (1) | 4.7 | 3.2 (1) | 3.6 |
| workshop 8608 | 9.0 | 4.5 (2) | 7.9 (1) | 8.4 | 6.3 (1) |
| reception 8609 | 10.5 | 1.9 (11) | 10.0 | 9.8 | 9.2 |
| Mean, and all ghosts | 10.0 (1) | 4.6 (24) | 8.4 (1) | **7.9 (4)** | 7.0 (4) |
| Breaches of order | 0 | 992 | 0 | **23** | 8 |
| Misses of 1 dB | 72 | 547 | 86 | **203** | 177 |

The surveyed board 8602 also has two frames that do not match the one node that they name. That has not been traced.

**Even true delays lose 1.6 dB**, so no estimator reaches the aim. A block that comes 80 ms late leaves no time for a repair, and the
median frame is 55 ms later; which of the two costs the gain was not traced. The survey loses 0.5 dB more. A late room has no stream for
about the first 4 s of its sound, once a boot, and the fitted delays are wrong by about 7 ms.

### Fitting the delays
The error is the standard deviation over a room's nodes, as a mean over 10 to 24 rooms of the training voices (seeds 8700 to 8723).
The losers were scripts of a few lines, and were not committed.

| | Error, ms |
|---|--:|
| Moving one node at a time to where it best agrees with all others | 12 to 16 |
| Joining clusters, the surest first, with a prior that cards are late wherever they lie | 6.3 to 7.1 |
| The same on the mesh's own first sketches, with loss and clocks that still slew | 8.3 |
| With 8 s of sound in place of 3 | 7.4 |
| **With a loud node taken to be nearer the talker, by 1 ms a dB** | **7.2** |
| With softer joins between tables too | 6.7, and more neighbours disagree |

One node at a time gets stuck, since a table agrees within itself and cannot move as one. What is left is mostly one offset for each
table: the sound's travel from whoever spoke first, which three seconds cannot tell from delay.

### Telling late cards from prompt ones
A false alarm would end a healthy room's first streams, so this matters more than the fit. Our first idea, the share of nodes whose
best partner is over 15 ms off, did not separate them: sketches agree best at small lags whatever the truth. The standard deviation
of the fit raised one false alarm in 100 wide rooms, where a few nodes were 60 ms from the rest. The median deviation is used, and the
fit must also explain a quarter more of the evidence than no delays do. `benchmarks/card_survey.py`, 200 other wide rooms (seeds 9000 to 9199):

| Cards | Rooms taken to be late | Delays that are left in the median room, ms |
|---|--:|--:|
| Prompt | 0 | 0 |
| Up to 12 ms late | 0 | 3.4 |
| Up to 40 ms late | 57 | 11.3 |
| Up to 80 ms late | 188 | 5.9 |

So a few late cards among prompt ones are not found, nor are small delays. Nor can any sound show the delay that all cards
share: frames are later than they say by the earliest card's. In a room that is missed, each is out by its own card's whole delay, and a change of
reference can break the promise of order. `tests/lab/test_sound.py` keeps such a room as a known failure: its cards are 34 to 79 ms late.

### Wrong guesses
- **That late cards must be kept from being references and senders.** It cuts the degraded frames but costs 0.9 dB, since some
  talkers lose their best microphone. It is in 42d26dc.
- **That delays could be clipped at zero.** The earliest node of a table was then 10 ms off its neighbours, and was taken for the nearest to their talker.

- **That the card's own report could replace the survey.** [bugs/G10-missed-card-delays.md](bugs/G10-missed-card-delays.md) says why not.

What is left: refine the delays as more talkers are heard, and send a late card's signal twice.
