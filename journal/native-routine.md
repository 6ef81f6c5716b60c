*Current. No role is within three times its floor, though a member is near.*

# A native routine for calm nodes

## The problem
After [the first cuts](node-cost.md), members, spares, keepers and the time master took 0.6 of a room's 1.66 cores, at 5 to 9 times their floors.
A profile had no hot spot. After a sleep, a line of Python costs about 1 µs, and the first use of a library 5 to 15.

## Figures
`lively` for 60 s with two heads and development voices, as real processes on 3 cores of a busy AMD EPYC virtual machine, by `benchmarks/roles.py`.
They are thousandths of a core for one process, as the mean and (the median second). There was one run each, in turn, so a tenth is noise.
Each room was starved for its first 17 to 19 s, and clocks learn for 25 s, so the means include that start. The floors ran beside the last.

| | Spare | Member | Keeper | Time master | Cores in all |
|---|--:|--:|--:|--:|--:|
| cc0e9a8e | 5.5 (5.0) | 15.8 (13.7) | 31 | 53 (52) | 0.69 |
| All the changes below, with no routine lent | 5.0 (4.9) | 14.2 (12.4) | 29 | 53 (55) | 0.63 |
| With the routine | 4.1 (3.9) | 9.9 (8.1) | 28 | 39 (29) | 0.49 |
| Floor (`benchmarks/floors.py`) | 0.86 | 3.0 | 3.9 | 7.2 | 0.11 |
| Times the floor | 4.7 | 3.3 (2.7) | 7.2 | 5.4 (4.0) | |

The aim was about 0.25 cores on a quiet machine. Rates between nodes differed by 1.5 to 2.2 ppm after 35 s, both before and after. No paired rooms were run for sound.

| Change | By itself |
|---|---|
| Followers ask for dense beacons only in their first 25 s; echoes do not wake the master; starved nodes doze | Measured together: the master fell from 50 to 35 in one pair of runs, but not in the pair above. In a simulation of clocks alone, the error of rate was 1.20 ppm before and 1.18 after |
| The routine | The last two runs above |
| The lab's clock, card and radio in C | Not measured alone. With all the other small changes they give the 8% between the first two runs |
| Longer dozes; short cuts for a repeated heartbeat and the plans' log | Measured together, on a busier host: a spare 5.9 to 4.9, a member 12.9 to 11.4 |

## The design
Python decides, and C repeats. After a step, each role states its terms or declines. The routine copies their counters into one struct, and the
driver's native loop steps it until a datagram, a review or anything unusual. Then it gives the counters back. Virtual time borrows it for one step at a time.

The node's Python is its twin, and a whole room sends the same bytes with and without it. So it can cost no sound.

- While its count is lent, a link cannot seal, since that would repeat a nonce. The twin's test first failed by just that.
- A link whose `send` has been wrapped lends nothing. Otherwise the explorer's liar and several tests would have gone blind, and still passed.

Two designs were considered, and not built. Compiling the modules with mypyc would end the patching that the lab and the tests rely on.
C that reads the Python objects at each wake would miss the cache as often as the interpreter does.

## Lateness that added work
- Sparse beacons leave a doubt of 0.8 to 1.2 ppm, and a starved room's leave 1.5 to 3. The threshold for asking for more was 1.
- A starved spare did not doze while its master was late, its gateway behind or its clock unsteady. It now does.
- A starved spare's "12 wakes a second" were 3 steps. The kernel's counter also counts each return after a pre-emption, and the disk's threads.

A room on about 0.6 of a core still collapses, and its spares cost no less: 5.5 before, 6.1 after. Nodes there lose room time, and every node
then hears 13 questions for it a second. They also code sound for the spool, since the gateway is behind. Neither was mended.

## Wrong guesses
- We expected the routine to halve a member, and it took 30%. Its steps are now 29% of a member and 13% of a spare. The rest is mostly hearing:
  a review costs about 2 ms, and the floors hear nothing. Signatures are 8% of a spare, and the lab's microphone 13%.
- Keeping each peer's keyed MAC would save 0.4 µs a datagram, and was left out.

## What is left
A keeper has no routine. It hears 440 datagrams a second in 15 wakes. A quarter of its time is its disk's threads and its wakes, a fifth is opening, and a tenth is storing.
Only fewer acks and syncs would cut that much, and they would delay the copies that make a frame safe.

## A slow member
With 57 slow nodes on Wi-Fi, as real processes, a member took 14.6 thousandths of a fast core on average, so 15% of its own. A spare took 5%. That was one run, with the lab's devices.

`benchmarks/node_memory.py` gives 64,600 kB resident, against 66,800 with asyncio and TLS loaded, so **the aim of 60 MB is missed** by that measure. Of that, 35,400 is the node's own.
Its working set is 45,800, since most pages of the libraries are used only at the start. In a run, where nodes share their libraries, the median node counts 24 MB.
Loading the filter and the tracker only when needed gave 60,100, and would stall a slow node just as it takes over. So it was left out.

**That benchmark understates a real node.** Under `micmesh host`, with PortAudio and a simulated card, a member has 69 to 72 MB resident at its start, and 76 MB after some minutes of meetings (`benchmarks/features`). These cuts were measured on the benchmark, each by itself:

| Cut | Resident, kB | Of which its own | Why it was not made |
|---|--:|--:|---|
| Keep `hashlib` from loading the system's OpenSSL, beside the one in `cryptography` | 3,720 | 470 | It needs a private module's name, and nearly all of it is pages that other programs can share. |
| No filter in a slow node | 1,860 | 1,200 | It is small. |
| No coordinator either, until it stands | 4,880 | 2,730 | The stall above. |
| `malloc_trim` | 50 | 50 | |

Together they would leave a real member at 65 MB. Unmapping the libraries' pages after the start would lower the figure and free nothing, since the kernel can drop them already. So the aim stays missed.
