# KN28: A takeover joined two people

State: partly fixed

Found by: the checks of the promises, as P43, in 9 runs of 16.

**How it showed.** A stream and its successor carried different talkers. [shared-places.md](../shared-places.md#wrong-links-under-faults) has the first traces.

**Cause.** In the cases that were traced, one of the two had no filtered speech. Its talker rested, and its only unmarked sound was a bare microphone that had opened for a neighbour.

**Fix.** Until a head has heard a stream's talker for a second, the gateway marks that stream's bare microphone as degraded, unless the head hears the talker in that frame.
A room of one microphone is excepted, since no head can judge it. A plain link in place of the takeover was not built: a successor is linked before anybody knows what it will carry.

`storm.toml` was played with 32 nodes and 8 talkers for 90 s, on virtual time. Each cell has 7da82d50, and then 3c66152e:

| Seed | `order_takeover` | `wrong_same_talker_by_chain` | Misses of 1 dB | `snr_checked` | Degraded, % | Gain, dB |
|---|--:|--:|--:|--:|--:|--:|
| 7301 | 0, 0 | 3, 0 | 22, 0 | 1,296, 1,177 | 19, 27 | 0.5, -1.3 |
| 7302 | 0, 0 | 1, 0 | 0, 0 | 1,071, 1,088 | 38, 33 | 0.6, 0.1 |
| 7303 | 0, 0 | 0, 0 | 0, 0 | 1,084, 1,091 | 35, 36 | -1.8, -1.4 |

**Open:** the old code did not break P43 itself in those rooms, and the audit was not run again. The neighbour is still in those frames, which now say so.

**Test.** `tests/gateway/test_splices.py::test_a_stream_marks_what_it_lets_in_until_it_has_carried_its_talker_for_a_second`

**Cost.** More degraded frames in a stream's first second, and in the rests after a takeover.

**Later,** three fresh storms had 46 takeovers, none of which changed its talker by the checker, and no jump ([the figures](../replaced/paused-streams.md#under-faults)). A fourth, with a roving microphone, had one that did, as it had at 92963b18. The expected failure is `tests/gateway/test_resting_takeover.py`.

**Since [unsure streams end](../replaced/unsure-streams.md#under-faults)** and [VN1](VN1-a-new-coordinator-heard-every-track.md) is fixed, that fourth storm has no such takeover, where a3792274 had three. Three fresh ones had none in 49, though one had a wrong link.

**Two attempts on the expected failure failed.** Each used the head's logged `active`, below 10%, to know a rest. The room had 12 nodes and 4 talkers, and its gateway was killed for 3 s every 11 s (seed 8701, 45 s, 8 takeovers).

| While it catches up, a resting successor | Wrong links | Leak, dB | Breaches | The test |
|---|--:|--:|---|---|
| Carries its microphone, marked. As it is. | 2 | -19 | None | Fails |
| Is silent, and marked | 0 | -46 | 373 of `order_degraded` | Fails |
| Skips the start of its rest | 2 | -44 | 12 of `order_gap` | Fails |

By chain, none had a wrong link. Neither was kept, since each breaks the third promise: a successor may have no gap, and a late frame must be its microphone, which has whoever spoke.
So no fix is possible while a resting stream is taken over. To end it instead, and link its talker's next turn, was not built.

**It is still seen** under a presenter, [with the hand rules and with the learned choice](../breaking-the-learned-choice.md): once each in five faults of the gateways. Those two were not traced, so they may have another cause.
