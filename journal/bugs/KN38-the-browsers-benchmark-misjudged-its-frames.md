# KN38: The benchmark with browsers misjudged its frames

State: fixed

Found by: a tester of phones and recordings, who also traced it. It is part of WK7.

**How it showed.** All 18 runs of `benchmarks/browsers.py` broke the promises of order and of 1 dB, and most broke that of labels.

**Cause.** The bridge levels each device, by up to 4.6 dB in those runs. The benchmark held frames against the bare microphones, so a frame of one node did not match it.

**Fix.** `benchmarks/levelling_log.py` has the real bridge log each filter, and the checker applies them, as it does for the lab's own bridge. No limit changed.
It believes the bridge about those filters, and so would not notice a poor one.

| Seed, with the training readers | Breaches | `snr_checked` |
|---|---|--:|
| 4805 | 2 `never_worse`, 3 `order_emitted_at` | 1,551 |
| 4806 | 3 `never_worse`, 3 `order_emitted_at` | 1,532 |
| 4805, with the benchmark's garbage collector off | 3 `never_worse` | 1,575 |

In both of the first runs, three streams' frames came 0.14 s late at one moment, near 86 s. That fits a collection in the recording client, and one run without any bears it out.
The misses that are left belong to [A7](A7-the-1-db-promise-is-missed.md). Saving is still not checked.

**Test.** None but the benchmark.

**Cost.** None.
