# The archive's two tiers

## The problem

Every server held every room in NATS. Scaled from half an hour of real segments, a year was 35 TB a server, and a killed server would read it for five hours
before it started. Nodes keep 45 minutes, so one power cut would lose a morning. Deleting a minute wrote 1.8 GB on each server, since NATS writes
a whole file of 8 MB for each message that it overwrites. [docs/internals/archive.md](../docs/internals/archive.md#the-store) has the rules that were built, and the figures.

## Who moves sound

Only the last of these was built. The others lost on paper, so they have no numbers.

| Option | Why not, or why |
|---|---|
| The proxies or the gateways move it, and every reader opens the store | A gateway would need a credential for all rooms. A command that was not told of the store would read a part of the archive and call it whole. Three machines' folders would need a file server. |
| Each server hides a private store behind its replica | No races, but a bucket would hold three copies, and a wiped server would be refilled through NATS. |
| **Each server has a mover, and movers may share a store** | No client changes. Folders give three copies and a bucket one, by the same code. |

Names made from the content would let three movers write one object. But a name could then come back, and two movers with different erasures could each delete
the other's object. So a name has a generation and a nonce, and an object gives way only to a greater name.

A mover could read the orders from its own server. A server that is being refilled has some documents and not others, and an old disk knows none of the later erasures.
So the sweeper sends the places that are gone, and they are kept in both tiers.

## Erasing in NATS

| Option | Written for a minute |
|---|--:|
| Overwrite each message, as before | 1,800 MB |
| Purge by page | Nothing, but the bytes stay in the files |
| **Write a file's other segments again, and purge all of it** | 30 MB |

The last needs to know where NATS's files begin, so it reads their records' headers. If a later NATS changes them, sound still cannot be lost, since only listed
messages are purged. Erased bytes could linger, which `tests/archive/test_real_stores.py` would show.

## What went wrong

- **Counting an object's segments.** Whether an erased object is dropped or kept empty depends on when each server met the erasure. 10 of 60 seeded races ended with a
  false "lost". Now counts are by page, and nothing is owed in a page that is gone from end to end. With that rule in both scrubs, 50 of 50 pass.
- **A file that seemed never to close.** The file after it had only a tombstone. Erasure fell back on overwriting and passed its test; moving the stored venue of format 3 showed it.
- **A room that was removed and added again was empty,** though its files were there. A running NATS does not serve an account that it is given back, so the account now stays.
- **A lost object's pages are listed and empty.** A reading stopped at the first page after its span, before any summary could show the hole. This was found by reading.
- **4 GB in NATS** gave 20 to 25 s until all rooms saved after a kill, with a month of meetings. The default is 2 GB.
- **`archive delete` read the last pages of every take,** which with a year of them took 46 to 52 s. It now skips those that end before the span: 12.6 s.

A page of NATS is now read in one request by archivists, and a listing makes no task for each message. Neither gain was measured by itself.

## Reading

A lively room has 123 frames a second. For a second of it, inflating takes 0.45 ms, MessagePack 0.30, decoding 0.68 and the digests 0.44. So `verify` cannot pass 530 times real time. It ran at 106 from the store, and 79 from NATS.

| Change, each on top of the last | Store | NATS |
|---|--:|--:|
| Fewer passes over a page, and no listing in NATS of a page that has moved (20 minutes) | 103 | 87 |
| Rare collections, and uvloop | 135 | 95 |
| Each segment is checked as it is unpacked, and an hour shares the start | 208 | 150 |

These are single runs on a busy machine. The first was a wrong guess: the loops were slow because a page's 5 MB miss the cache, and not for their instructions.
From NATS, `verify` also reads and lists all three copies, where a mover checks its own objects.

## The floors of an export

`python -m benchmarks.export` has an hour of eight streams, 436,000 frames, in three servers' NATS. 200 times real time is 18 s of CPU. Each library call was timed alone, once, on a busy machine.

| Seconds for the hour | `verify` | `export --streams-only` |
|---|--:|--:|
| Inflating and MessagePack | 1.2 | 1.2 |
| Decoding | 2.0 | 2.0 |
| Digests | 0.7 | 0.7 |
| The provenance's JSON | | 0.5 |
| Nine FLAC files, at 0.6 for an hour of sound and 0.4 for one of silence | | 4.6 |
| **The floor** | **3.9** | **9.0** |
| Measured | 23.5, 24.3, 25.2 | 31.7, 34.8 |

So both aims can be had, and **both are missed**. `py-spy` showed where the rest went.

- An export spends about 8 s in laying frames out one by one, half of it in a stitcher that has nothing to stitch. It asks for each frame's verdict, 1.6 s, where one question for each stream and page would do.
- `verify` checks a page's segments one by one, and then decodes the whole page again if any frame is stored twice. Here 2% of the frames are, so that is most pages, and a fifth of the time. Only those frames' segments need it.

The two changes to the reader were made, and timed only together. The export's files are the same, byte for byte.

| Seconds of CPU | Before | After |
|---|--:|--:|
| `verify`, in alternate runs on a busier machine | 31.8, 31.3, 30.5 | 21.7, 22.8, 20.8 |
| `verify`, in separate runs | 23.5 to 25.2 | 16.5 |
| `export --streams-only`, in separate runs | 31.7, 34.8 | 26.5 |

So `verify` runs at 158 to 173 times real time, and passed 200 only in its one quiet run. An export reached 136.

**Through a proxy, the aim of a minute is not shown.** The whole export of 3.5 GB took 134 and 140 s, with the servers, the proxy and the client on one core. The guess was that copying it into a ZIP file cost the most.
Sending that straight from its members (84c27437) gave 133 and 134 s, and was reverted. The benchmark's meeting had never been said to be saved, so each run made the transcript again, which took most of the time.
The benchmark is mended. No run with a stored transcript has finished: one was stopped after more than 90 s, while other work crowded the machine.

## What is left

A start is [still not level](cost-of-orders.md#a-year-of-meetings), because of the orders.

Of 17 erasures of a minute, three wrote over 20 times its size: 69 and 75 MB while the movers were copying 2 GB to the store, and 502 MB once. Two causes of such figures were then reproduced, with an hour in each NATS.

| MB that one server wrote to erase a minute | NATS | Its mover | NATS, since the fix |
|---|--:|--:|--:|
| Undisturbed | 12, 17 | 0 | 12, 17 |
| While other sound was being copied to the store, for 6.4 s | 17 | 133 | |
| The mover was paused for 9 s | 1,241 | 0 | 7 |
| NATS was paused for 3 s, in the middle | 1,246 | 0 | 10, 18 |

The second row is a flaw of the measure, which counted all that a server wrote meanwhile. The benchmark now gives the two apart. The last two were the archive's: after one request that the mover
missed, the sweeper overwrote each message itself, at 8 MB each. A mover now waits out a stall of NATS, and the sweeper asks it three times. One that is silent for over 15 s still costs that much,
since erased sound must leave the files. The run of 502 MB left no record that tells which cause it had. Its servers had just started on crowded cores, which favours both.

`python -m audit --moves --rooms 1 --seconds 720 --seed 460001` dealt 135 faults while sound moved, on cores so busy that the room was starved for 551 s. History had no gap, and
no saved frame was lost. It broke `never_worse` 10 times and `resume_incomplete` 31 times: no client got `saved` for the last frames of five streams. That was not traced, and the
same seed has not been run without moves.
