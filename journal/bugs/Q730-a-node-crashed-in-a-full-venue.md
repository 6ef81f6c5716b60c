# Q730: A node crashed in a venue of 1,020

State: open

Found by: [the benchmark of 8d0780c9](../a-room-in-one-core.md), on a processor with no AVX-512.

**How it showed.** One node crashed in each of two runs of three, at 3.4 s and at 53.1 s. Every frame was saved. The logs were not kept.

**Cause.** Not known. Four starved rooms with the same faults and kernels had no crash in 100 s, on a later commit. Neither had two runs of each venue at earlier commits.

**Test.** None, since it has not been reproduced.
