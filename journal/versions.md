*Current, as a record of versions 0.1 and 0.2.*

# v0.1, and what came after

`v0.1` (c0660e7) was the first version to do the main job from start to finish, with a trained guard. These are real
processes on 8-core AMD EPYC virtual machines, with LibriSpeech and the scenarios' own seeds, one run each.

| | | gain | delay p50 / p99 | late | degraded | 1 dB misses | cores |
|---|---|---|---|---|---|---|---|
| meeting | v0.1 | 4.6 dB | 201 / 260 ms | 1.5% | 3.4% | 6 | 2.5 |
| | b84679c | 10.6 dB | 154 / 200 ms | 0.09% | 0.37% | 0 | 1.5 |
| lively | v0.1 | 3.4 dB | 225 / 264 ms | 2.5% | 6.2% | 123 | 2.9 |
| | b84679c | 10.7 dB | 165 / 218 ms | 0.15% | 0.33% | 0 | 3.4 |
| babble | v0.1 | 3.7 dB | 228 / 267 ms | 3.3% | 9.0% | 334 | 2.8 |
| | b84679c | 12.3 dB | 167 / 228 ms | 0.33% | 0.54% | 0 | 3.7 |

Most of the difference is in three places: talkers who are no longer mistaken for each other
([guard.md](replaced/guard.md)), 32 ms less look-ahead ([look-ahead.md](look-ahead.md)), and turns on the air ([air.md](air.md)).
Busy rooms cost more than they did, because heads now filter 24 nodes and not 16. Each version was judged by its own
checker, and the later one has fewer false alarms ([checker.md](checker.md)).

## Alternately, on one quiet machine

A lively room in which a head is killed, three runs each, in turn. The first comparison, against 84a07dc, was on a
processor without AVX-512, where *both* versions failed: -0.5, -0.5 and -0.5 dB against -0.2, -0.5 and -1.0, with over
80% of frames degraded. That is how the fault in the kernel was found ([cpu.md](cpu.md)).

Again on such a processor, after the fix, in 45 s runs:

| | gain, dB | delay p99, ms | degraded | recovery | cores |
|---|---|---|---|---|---|
| v0.1 | -0.6, -0.6, -1.3 | 280, 269, 299 | 91, 94, 90% | never | 5.0, 5.7, 5.1 |
| e44b265 | 7.6, 7.8, 8.4 | 233, 225, 221 | 1.3, 1.1, 0.9% | 0.5 s | 3.2, 3.3, 3.0 |

Here v0.1 is held back by that same fault, so the first table is the fairer measure of all the other work.

Once more, alternately, on one 8-core AMD machine with AVX-512: 60 s of a lively room on a fresh seed, its head killed at 35 s.

| | gain, dB | delay p99, ms | degraded | recovery, s | 1 dB misses | cores |
|---|---|---|---|---|---|---|
| v0.1 | 2.1, 0.8, 0.8 | 267, 289, 286 | 17, 22, 25% | 6.3, 8.8, 8.5 | 8, 1, 4 | 3.7, 3.7, 3.8 |
| 5e96bc7 | 10.8, 10.3, 11.3 | 223, 217, 212 | 1.1, 0.9, 0.6% | 0.6, 0.6, 2.0 | 0, 0, 0 | 2.6, 2.6, 2.5 |

In the second of the later runs, the worst talker gained only 0.5 dB.

## The same rooms, three times

The README has the last column. The others were run earlier, on a 32-core Xeon virtual machine beside other rooms and
other work; it now and then stops every process for 100 ms or so. The three commits differ by three small fixes in all.

| Gain in dB; late | ae4dfb5, Xeon | 5e96bc7, Xeon, six rooms at once | 9c9bc09, a machine each |
|---|---|---|---|
| meeting | 10.7; 0.43% | 12.3; 0.17% | 12.0; 0.09% |
| lively | 11.2; 0.61% (4 `order_emitted_at`) | 11.6; 0.51% | 11.8; 0.17% |
| babble | 12.8; 0.53% (1 miss) | 11.7; 0.67% | 12.8; 0.09% (1 miss) |
| walking | 8.0; 0.38% (**864 misses**) | 10.3; 0.25% (2 misses) | 10.0; 0.13% (6 misses) |
| crashes | 9.0; 0.65% (2 misses) | 7.7; 0.61% | 10.5; 0.17% (1 miss) |
| partitions | 2.6; 8.2% | 2.2; 8.2% | 3.2; 7.2% (1 `order_degraded`) |

In the middle column the heads of `lively`, `babble` and `crashes` had to queue in their first seconds, and those rooms
then ran on three to five heads for most of the run. The 864 misses were one walker's, who was given a second stream
([walking.md](replaced/walking.md)). The `order_degraded` was a fallback that matched its microphone by 7 dB, while the radio
was down to 1,500 kbps; it was not traced.

## Long runs

Both are of 02e17c3, before the shorter look-ahead and the last guard.

- **Sixty nodes for an hour, as real processes.** No process crashed. Watched over the last 40 minutes, all processes
  together stayed between 2,407 and 2,426 MB. The nodes' disks ended at 20 MB in all; the archive grew 10 MB a minute
  over its three replicas, as it must. Gain was 10.3 dB in the first ten minutes and 11.6 in the last. There were 12
  misses of the 1 dB promise in 73,900 frames, and 7 other alarms, like those below.
- **Six nodes and two talkers for two hours, on virtual time.** Gain was 4.4 dB in the first ten minutes and 4.0 in the
  last, with 14 misses of the 1 dB promise in 117,600 frames, and 15 other alarms of kinds since traced to the checker
  in other runs. [long-runs.md](long-runs.md) has eight hours of a smaller room.
