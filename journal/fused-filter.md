*Current.*

# The filter on native kernels

**The problem.** Heads were most of a room's cost. One that made all eight streams of `lively` took 30 to 35 ms of each 64 ms slot, and its arithmetic needs under 2.
The time went on small numpy calls for each stream, on fetching covariances in floats, and on the speaker net.

**The result.** It takes 9 to 10 ms, with the same sound. That is about five times the roofline, and the aim was twice.

## Method
Seven rooms ran for 60 s on virtual time at b0bde145: `lively`, and six of a real day (seeds from 7000). Each head's calls of its separator were taped, and replayed
with the real guard. A ± is the standard error of paired rooms. Times are a thread's CPU time for one head of `lively`, in ms a slot. *Cold* sleeps 55 ms between slots.
The machine was a busy AMD EPYC (Zen 5), on which repeats differ by up to a third. So kernels were compared slot by slot in one process.

## The roofline of a head that makes eight streams
One core did 230 GFLOP/s, and read 30 GB/s after a sleep. Products of bytes count as four times as fast. Operations and bytes are estimates from the
sizes, for 9 sources awake, 4.2 sounding and 3.6 learning. Cold times are the medians of three alternate runs.

| Stage | Million operations | MB | Least | Kernels now, warm | Before, cold | Now, cold |
|---|--:|--:|--:|--:|--:|--:|
| Two solves, and the images | 95 | 12 | 0.41 | 1.2 | | |
| Network: in bytes; in floats | 138; 27 | 3 | 0.27 | 0.9 | | |
| Features, transforms, risks | 15 | 4 | 0.13 | 0.4 | | |
| Those three, with their Python | | | 0.81 | 2.5 | 19.8 | 5.7 |
| Learning | 35 | 10 | 0.42 | 0.5 | 2.4 | 0.9 |
| Guard, and steering | | | | | 0.5 | 0.4 |
| Speaker embedding, in bytes | 340 | 2 | 0.37 | 0.8 | 7.0 | 1.4 |
| Clear signal | 35 | 6 | 0.2 | 0.7 | 5.1 | 1.6 |
| **All** | | | **1.8** | **4.5** | **29.8 to 35.3** | **9.2 to 10.1** |
| All, for a head of one group | | | | | 17.0 to 17.5 | 6.1 to 7.0 |

Warm kernels are at 2.5 times the roofline. Python adds 2 ms, in which no line has over 1% of the slot, and cold caches and busy neighbours add the rest.
A slot makes about 120 native calls, not a handful. Fewer would need the network's wiring and the filter's decisions a second time, in C.
As real processes on four shared cores, each of two heads took 0.21 to 0.23 cores, of which these stages were about three quarters.

| Replays of seven rooms | gain_db | Misses | Cores, without embedding and clear signal |
|---|--:|--:|--:|
| A head for each group | +0.01 ± 0.01 | 2 before and 3 now, of 10,212 | 1.13 before, 0.41 now |
| One head for all | +0.02 ± 0.02 | 5 and 7, of 9,871 | 0.26 and 0.07 |

`micmesh.separate` took 36.6 s for a minute of six microphones, and takes 10.1 (one run each). That includes the tracker's savings.

## Changes, each by itself

| Change | CPU | Sound |
|---|---|---|
| **A kernel for each stage, with covariances as 16-bit coherences.** These were built together. | The frame: 18 to about 4.6 ms | +0.01 ± 0.01 dB |
| **The filter's wide layers in bytes** | Layers: 1.5 to 1.0 ms | 0.00 dB |
| **The speaker net on those layers** | An embedding: 28 to 4.5 ms | On 660 noisy seconds of 110 voices, the equal error rate went from 4.5% to 4.4%. The cosine with the old vector is 0.998, and at least 0.978. |
| **One call for each of its 52 dense layers** | 4.5 to 3.4 ms, which is within the noise | None |
| **The clear signal's regression as kernels** | 3.0 to 1.2 ms | Bins now take their turns in runs of 16. The echo removed has the same energy, to 0.03 dB. Word errors were not measured. |
| **Images inside the last solve, and fetching ahead while learning** | Solves, images and gathering: 2.4 to 1.6 ms, in separate runs | None |
| **An old covariance is updated every 24 frames, not 8** | 0.37 to 0.16 ms | 0.00 ± 0.01 dB |
| **Mixing four covariances at a time, row by row; traces likewise** | A solve: -9%; -4% | None |
| **Plain loops for dropouts and gains, a native high-pass, and an early exit from the guard** | About -0.3 ms, which is within the noise | None |
| Wanted talkers sleep as rivals do (the commit "Let a wanted talker sleep as a rival does") | 6.1 sources awake, not 6.8 | -0.09 ± 0.10 dB, and 13 misses for 6 |
| 10 microphones in the high band, not 12 | -5% | -0.04 ± 0.05 dB, and 5 misses for 2 |
| A talker sounds from a chance of 0.1, not 0.02 | 3.1 sources sound, not 3.4 | +0.05 ± 0.12 dB. Too little to risk onsets for. |
| No fetching ahead in the solve | A solve: +27% to +46% | |
| Fetching during the mixing and the traces, not the inversion | +6% | |
| Fetching the results' cache lines ahead; tuning for Zen 3 | ±4%; +10% | |
| Huge pages for the whole heap, by `GLIBC_TUNABLES` | -6%, cold. Not taken: it is set outside the program, and its cost in memory was not measured. | |

## Covariances in 32 bits an entry
Half floats err by 2e-4 in each entry, which moves the least eigenvalue of 24 microphones by 2e-3. A prototype with them needed a loading of 1e-3, a second try
at bad pivots, and a copy in floats. A coherence lies within ±1, so a 16-bit integer holds it about 20 times as finely. The loading that the filter already had then
covers the rounding. There is one copy, nothing overflows, and no processor needs instructions for half floats.

## Other processors

| Variant | ms a slot, warm, on this machine | Checked against the twins |
|---|--:|---|
| AVX-512 with VNNI | 7 to 9 | GCC 12, clang 14, and the address sanitiser |
| AVX2 | 16 | Likewise |
| Plain, as SSE2 | 33 | Likewise, and as a Nehalem under qemu |
| Plain, as NEON | Not timed | As a Cortex-A53 under qemu |

In that table only AVX-512 multiplies bytes. AVX2 now does too, with inputs of seven bits, since its instruction adds two products in 16.
That needs two multiplications for 32 products where floats need four, so it can at best halve the time. Warm, in two alternate runs on a toy room, an embedding went from 15.1 and 14.8 ms to 8.2 and 8.5.
The filter's layers, of which some stay in floats, went from 2.1 and 2.0 ms a slot to 1.6. Six rooms of `separate` gained the same to 0.02 dB. NEON still multiplies floats.

## Wrong guesses
- **That twins would catch a slip in the rewriting.** Two features lost their division by the room's level, in the C and in its twin alike. That cost 3.5 dB.
  The replays found it, and so did the test that level makes no difference.
- **That the cold solve waited only for memory.** It was as slow warm, once the other cores were busy. Fewer streams helped, and more even fetching did not.
- **That the old processor's illegal instruction was ours.** `OPENBLAS_CORETYPE` was set to a newer one.
- **That AVX2's bytes would be faster as first written.** With the sums passed by pointer, GCC 12 kept them on the stack, and nothing was gained.
