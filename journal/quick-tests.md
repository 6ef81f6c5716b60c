*Current.*

# Which tests are quick

**The problem.** `make test` must take under 6 minutes on four cores. At 6206a5eb its 5,235 tests took 27 minutes there, with ten workers: 7,200 s in all, less their waits for a core.
Shared fixtures were about 1% of that, and collection takes under 20 s, so neither was changed. Rooms on virtual time were about half.

| Most for a case, s; a function may have three times as much | Tests that stay | Their seconds |
|--:|--:|--:|
| 0.5 | 2,585 | 193 |
| **1** | 3,269 | 436 |
| 2 | 3,749 | 926 |
| 3 | 4,011 | 1,458 |

**The choice** also keeps large families of cheap cases, a few seeds of the explorer and of the stories, one room with real sound, one venue of real processes, and the cheapest test of most files that would have had none.
At 007f9901, with no caches, `make test` then took 4 min 31 s for 4,126 tests, in one run. Most tests of the gateway's faults now run only in `.ci/run`.

That gave every slow test four cores. It now gives one on virtual time, two on the real clock, and four to a whole room, and deals them singly, the longest first.
Running those kinds at once was not tried: rooms shed work by the machine's load, so busy neighbours would change what they do.
