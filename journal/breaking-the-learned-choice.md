# Breaking the learned choice

Somebody who had not written [the learned choice](spent-streams.md) tried to break it. "Old" is 62e13582, and "first" is the design as it stood before these mends.
Rooms had 14 nodes and 5 people, for 100 s, with the development readers. Each was played once, and the unchanged checker judged it.

## Found

**A new coordinator linked a spent stream to a stranger.** The old code did not. A talker's snapshot does not say that their stream was spent under loudspeakers,
so the place alone gave it to whoever next sounded there. Now a recalled talker is linked only by voice while anybody is amplified.
It was found by reading, and shown with scripted voices, not in a room. See `tests/node/test_spent_streams.py`.

**A head that took a stream over called it spent and mixed, so its talker was forgotten.** That loses their name. A filter with no tally of a person's speech gives each frame's energy as their usual one,
and the ledger credited the stream's past at that level. One quiet frame took the impurity from 0.00 to 1.15, and the next put it back at 0.02. It happened twice in the first room with partitions.

- **Wrong guess: that it was enough to count only the speech that the head had estimated.** That mended the first case. Two rooms of two still had such an end, since a filter can also lose its tally.
- So the ledger now keeps the level, and only the person's own turns lower it. Those two rooms then had no such end in their first 75 s.
- That first took the greatest level since their last turn, which missed 657 times in replays of 58 rooms. Holding the level between turns missed 588 times, and is what stayed.

See `tests/dsp/test_taken_over_streams.py`.

**Not mended: a takeover's successor can carry another talker.** Under a presenter, with five faults of the gateways, on virtual time, the old code and the first each did so once. Neither was traced.

## Rooms with faults

Virtual time. The boardrooms have partitions, a spell of loss and a swap of seats. Each pair is the old code, then the first.

| Room | Misses | Gain, dB | Late | Wrong links |
|---|--:|--:|--:|--:|
| Boardroom, seed 13 | 9, 10 | 6.4, -0.4 | 4.1%, 16.6% | 1, 7 |
| Seed 21 | 5, 0 | 11.0, 7.0 | 0.2%, 0.3% | 0, 0 |
| Seed 22 | 3, 3 | -0.1, 3.3 | 3.3%, 2.2% | 1, 1 |
| Seed 23 | 27, 1 | 0.3, -2.5 | 4.9%, 6.7% | 3, 2 |
| A roving microphone; heads and coordinators killed and paused | 121, 36 | 0.2, -4.4 | 0.5%, 6.6% | 7, 4 |
| The same, another seed | 52, 56 | -4.3, -2.4 | 1.7%, 1.2% | 5, 5 |
| A presenter; gateways killed and paused | 90, 51 | 9.7, 9.7 | 0.3%, 0.0% | 0, 2 |
| A presenter, no faults | 441, 50 | 7.2, 4.7 | 0.1%, 0.0% | 1, 3 |
| A roving microphone, no faults | 62, 40 | 2.4, 1.5 | 0.5%, 1.4% | 3, 2 |

The first missed 247 times against 810, and gained 1.8 ± 1.1 dB less. **Small rooms with faults may have lost gain, and these are too few to tell.**
They are chaotic. With a dearer leak and an end for waiting streams, the four boardrooms gained 5.9, 3.6, 3.2 and 4.5 dB. With the first mend of the level as well, they gained -1.1, 6.0, -0.3 and 3.3.
So no gain is claimed for the mends, and the last of them was not played in these rooms.

## What held

| What | How |
|---|---|
| The kernels | All three builds matched the numpy on 1,168 views of up to 29 places, with junk guesses and repeated tracks. Of 480 malformed arguments, 418 were refused, and none crashed. |
| The choice | No NaN in 11,008 verdicts on those views, at cautions from 0 to infinity. |
| A loop of ends | None in 900 scripted turns with 212 ends. |
| `Pipeline` | Digital silence, a lone microphone, a bang, a constant and subnormal samples left it at most 0.1 dB under the old code, 4 s or more later. NaN is refused. Seconds of clipping hurt both. |
| The wheel | It has the weights and the kernels, and they load in a fresh environment. |
| Real processes | Nothing crashed in five runs: gateways, heads and coordinators killed and paused; `--heads each --clear`; a mute. Three had ends forced by lower thresholds. |
| Names | No named stream lost its name over forced ends and a coordinator's death, nor in one run over a mute. |
| An erasure | It reached all three streams of a talker. The export had none of their frames from before the order. |

The real rooms mostly lacked processor time, with 2 to 25% of frames late, so they say nothing of gain. One had a takeover with no fault to explain it, which was not traced.
The one with a mute missed 602 times. It had forced ends and was starved, and has no old run beside it.

## Not tried

- **The long meeting was stopped after 9 of its 30 minutes,** before either walk. Until then its 8 people had 8 talkers, and no named stream had ended.
- A fault timed to an end, a partition on real processes, and the loss of all guesses in a room.
- `--danse`, `--signals plain`, `separate` on odd sound, and staff's corrections of lines.
