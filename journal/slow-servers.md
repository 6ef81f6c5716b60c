*Current.*

# Only upkeep waits for a slow server

One archive server on a narrow link stalled saving and resuming ([SA1](bugs/SA1-one-slow-server.md)).

**Not built: treat it as dead.** Hanging up on a late server, with a growing back-off, is simple, since everything copes with a silent one. But a server that is always a little slow,
or busy erasing, would never be swept or refilled.

**Chosen: leave it out of the answer, and keep its connection** (`archive/pace.py`).

| A call | Goes on without the third server once |
|---|---|
| A write | Two have answered. |
| A question | Two that are sure of every page have answered. |
| A look | Two have answered that are sure, or have not restarted since the third's orders were read. |
| A fetch | Another server has a copy that is erased as far. |

The grace is 0.25 s and as long again as the others took. For the next 10 s that server gets none. A fetch's limit grows threefold when the other server was slow too,
so a reader whose own link is narrow does not fetch everything three times. Surveys, sweeps and scrubs wait for all three.

| Six nodes, as real processes | Before | After |
|---|--:|--:|
| 120 kbit/s: longest time with no `saved` | 7.7 to 15 s | 0.9 to 1.0 s |
| 120 kbit/s: a reader of 75 s of history is live after | 15 to 37 s | 0.5 to 1.2 s |
| 400 kbit/s, and the leader killed: longest time with no frame | 17 to 66 s, for a resuming client | 2.9 s, for a steady one |
| The same: a reader of history is live after | not in 58 s | 0.6 s |

After the change, the first two rows are of three runs, and the others of one. A survey is still as slow as the slowest server, so keepers hold their frames for longer.
