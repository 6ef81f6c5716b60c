*Current. Commit f312ac6 has its scripts in `benchmarks/`.*

# Two rare breaches of the third promise

With no faults, about one room in 25 had one `order_jump`, and a few had an `order_degraded`.

## `order_jump` was the checker's mistake
We suspected a slewing clock, backfill, or a change of reference. It was none of them. Two rooms of the day were run again at
`483c765`, on virtual time with the training voices, and both alarms came back. Each was one weak filtered frame at the end of a word.

| room | frame found off by | anchors on either side differ by | error on their clock, over the error where it was found |
|---|---|---|---|
| 1009 reception, tidy | -6.4 samples | under 0.2 samples | 0.60 |
| 1028 workshop, real | +4.8 samples | 0.4 samples in 1.9 s | 0.83 |

The stream had not moved, and each frame fits better unmoved. In the second, and in a near miss that we traced, the search had
taken a peak of a hiss two cycles away. The [rule for strays](checker.md#a-stray-anchor-beside-a-silence) asked for a ratio under
0.5, which a noisy frame cannot reach: its noise is in both errors.

To see what each mend would hide, `benchmarks/planted_jumps.py` plants jumps of 5 and of 8 samples in four real runs.

| a stray is | jumps found |
|---|---|
| dropped if the ratio is under 0.5, as before | 567 |
| dropped if it is under 1 | 566 |
| moved to its neighbour's clock if it is under 1 | 566 |
| **as before, and also under 1 if the anchor beyond is nearer to the neighbour's clock too** | 567 |

The last rule leaves alone a jump that lasts, and a frame that fits best where it was found. It clears both alarms, and no limit
changed. Runs that were checked before it may show a false `order_jump` of 0.3 to 0.4 ms. One alarm of that size in
`babble.toml` did not come back, and was not traced.

## `order_degraded` had a cause in the codec
The coarsest step keeps the error to 3.5% of a block's power between 100 Hz and 7 kHz, and the limit is 5%. The codec counted that
band with square edges, but any real filter is already down at them. A hiss near 7 kHz or a hum near 100 Hz was therefore
taken as louder than it is judged. `benchmarks/coarse_fallbacks.py` codes 110,628 frames of the training voices at the lowest rate.

| codec | over the limit | worst, times the limit | bytes a block | withheld for pre-echo |
|---|---|---|---|---|
| square edges | 14 | 2.24 | 281 | 0.7% |
| **sloping edges** (`5f40149`) | 1 | 1.02 | 285 | 0.8% |
| and pre-echo declared at an error of 4.3%, not 7.9% | 0 | 0.78 | 285 | 1.6% |

The last row withholds twice as many fallbacks, some of them onsets out of the noise floor that are good enough, so it was not taken.
A rule that knew the floor could close that gap.

This is a cause, and may not be the only one. No whole run showed the breach while we looked (`thin-radio.toml`, seeds 9102 to 9105,
before the mend). Three `labels_single_node` in two runs of the real day's room 1021 did not come back in a third, and were not traced.

## What is left, after version 0.3
| Breach | Cause | Whose |
|---|---|---|
| `labels_single_node`, twice in `sixteen.toml` at seed 2002 | A plain frame just before a change of reference, beside a plosive. 98% of its error is under 100 Hz: rumble that the node takes out. Cut at the change, that rang in band, and the frames matched by 3.9 and 7.4 dB. | The checker's. It now filters such a frame alone (08ac534), and the room's worst frame is at 0.45 of the limit. |
| `order_degraded` in the audit, after nodes reboot | A node that has just found room time slews by up to 0.1%, which is a sample in a frame. The audit allowed 0.03%. Three quiet frames that matched by 9 to 12 dB match by 15 to 16 on the slewing clock. | The audit's (619b094). One frame in ten later audits still matched by only 2.2 dB, and was not traced. |
| `order_degraded` on the days | **Not reproduced.** A likely cause: beside a change of reference, a loud neighbour's ringing made frames that match their recording by 30 dB seem 2.1 and 2.5 dB cleaner than it, and 3 dB is a breach. | The checker's. A frame now counts as cleaned only if it also differs from its recording by as much as that takes (e5f7de2). |
| `order_degraded` beside a knock (seed 1102, a board) | A lone frame from another node matched its recording by 27 dB, yet seemed 3 dB cleaner than it: the knock in the frame before rang into the one sum and not the other. | The checker's. Beside a change of reference, both sums are now of the frame alone. |
| `order_jump` on the days | **Not reproduced.** | |

Room 2025 of the real day, with each set of voices, and room 1021 showed none of the three at f312ac6. Nor did 39 further real
rooms with the training voices at 08ac534 (seeds from 43700 and from 43800), whose worst plain frame was at 0.84 of its limit.
