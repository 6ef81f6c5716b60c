# What the coordinator costs

A coordinator of 60 nodes took 0.3 of a core. Of the time in its own role, detection took 41%, its features 9%, association 6% and identity 16%.
The aim was a quarter of that cost, with the same decisions. **It reached a third.** All figures are single runs on a busy AMD EPYC with AVX-512.

## The tracker
CPU time for one refresh, of which there are 3.9 a second, in replays of training rooms of 24 s (seeds from 135000).
A room is identical if every refresh has the same tracks, best nodes, hearings, moves, merges, faulty nodes, desk and holder.

| Each change, after those above it | ms | Rooms identical |
|---|--:|--:|
| numpy (b0bde145) | 32.7 | |
| Detection, precursors, features, quantiles and the comparing of paths in C, on vectors of 8 (212b07ad) | 6.9 | 66 of 68 |
| `math` in place of numpy on single numbers (8426842e) | 6.3 | 24 of 24 |
| Vectors of the processor's full width, and two more small loops in C (e3eaa450) | 4.3 | 16 of 16 |

The other two rooms differed in 5% and 1% of their refreshes. That was not traced; sums are rounded in another order.

The gain comes from the layout. A vector holds one bin of each of the eight cells, so a mean over a cell is a sum of vectors.
Steering phasors come from a recurrence. All 192 bins lie in the lowest quarter of the spectrum, so a correlation is two transforms of 256 points, with a node in each lane.

**The roofline** is an estimate from counts of operations, for 60 nodes at two 16-lane operations a cycle and 4 GHz.
The 1,770 pairs at 100 lags take 79 million products, or 0.6 ms. A round of refining takes about 0.02 ms, and there are up to 28.
With cancelling, features and nets, a refresh comes to about 1.5 ms. So the tracker is at about three times its roofline when its caches are warm.

## Identity
CPU time for each refresh, segments included, in a replay of what `Talkers` was told in 70 s of `lively.toml`.

| Each change | ms | Answers that differ, of 2,033 in three replays |
|---|--:|--:|
| numpy | 10.5 | |
| Turns weighed in C, and each table of the hypotheses as one array (c98f7fdb) | 3.6 | 0 |
| A segment that is plainly its talker's waits for the next refresh (e530c768) | 2.5 | 3 |

56% of 2,155 segments are such, and one of them would have changed the answer.
Leaving *every* segment for the next refresh was rejected: 50 of them changed the answer, mostly by starting a stream or ending a doubt.

## The whole node
CPU time inside the coordinating node's steps, from 10 to 30 s of `lively.toml` on virtual time. The other nodes' work leaves its caches cold.
Each figure includes a sampling profiler and leaves out sockets. The last also includes cheaper opening of datagrams, and had two heads.

| | Cores |
|---|--:|
| b0bde145 | 0.30 |
| c98f7fdb | 0.15 |
| Soon after b60ea689 | 0.10 |

Of the last, the tracker is 38%, identity 22% and replanning 8%. What is left is mostly interpreted lines, spread thinly, at many times their floor.
By the profiles, working out who is alive once a step, and choosing references with fewer steps, each saved about 2%. Blocks of rows took the card survey's correlations from 121 to 77 ms.

**Not tried:** the two nets on the filter's native layers (6% now), all of `Hypotheses.branch` in C (8%), and dropping the extra step after each heartbeat.
