# What a room costs, and what happens past the limit

## Where it stands
The targets were 1.4 cores a room over `venue-1020`, no room over 3, no node over 0.2 of a core or 60 MB. **All are
missed.** Real processes, 60 nodes, 8 talkers, LibriSpeech, seed 7, 45 s, one run each at a502941, on an otherwise idle
8-core AMD EPYC virtual machine, with a sampling profiler on:

| Room | Cores | Of which heads, once all are found | Busiest node | Largest node | Late | Degraded |
|---|---|---|---|---|---|---|
| Meeting | 1.73 | 1.08 | 0.13 | 64 MB | 0% | 1.0% |
| Lively | 2.87 | 2.23 | 0.25 | 61 MB | 0.1% | 0.8% |
| Babble | 4.04 | 3.09 | 0.36 | 65 MB | 0.4% | 1.7% |

Weighted as in `venue-1020` that is 2.3 cores a room, or 39 for the venue. Hosts differ by more than most changes below
do: the same meeting took 2.1 and 2.55 cores on a second such machine, and 3.07 on a 32-core Xeon with a load of 20 from other
work. So **one 32-core machine does not carry 1,020 nodes with every head filtering.**

## How it was measured
Each process sampled its own stack every 4 ms of processor time, tagged with its role at that moment, and counted its
steps and messages. `perf` agreed that there is no hot loop: 47% was the interpreter, 16% numpy, 12% the filter's
kernel, 7% the operating system. A node runs for a millisecond and sleeps for sixty, so it always starts on cold caches,
and what counts is how many different calls it makes. After a 20 ms sleep on the Xeon, adding two blocks took 14 us and
`scipy.fft.dct` 288 us.

## The bottlenecks
Thousandths of a core for the whole meeting room, on the Xeon, before and after 2a253bd. Other work on the host makes
these good to about a fifth.

| What | Cure | Before | After |
|---|---|---|---|
| Heads decode with 33 calls of the range coder a block, and one DCT each | `dsp/_samples.c`; one DCT for all of a slot's signals | 258, for 16 signals | 59, for 24 |
| Other nodes sketch each block | Four at a time, and after the signal has left | 103 | 61 |
| They take a DCT of each block for the noise floor | Sixteen at a time while nobody asks | 68 | 13 |
| They resample with a dozen numpy calls | The same filter in C | 58 | 18 |
| The lab's microphone opens its file for each page | It reads 8 s ahead | 66 | 24 |

The entropy coder is now ANS, in C. Its twin is `constriction`'s, and a test holds the two to the same bytes. It costs
2 bytes more a block. Later, and not measured one by one: scipy's kernels are called without its dispatch (63 us against
288 cold; `scipy.fftpack` took 178, and numpy's `rfft` was no faster than scipy's), keepers no longer hear each other's
receipts (220 datagrams a second each), and beacons and signals go only to the roles that want them.

All of it, by role, as a share of a core for each process. One AMD machine, alternately, two runs each:

| | Spare | Member | Keeper | Gateway | Head | Room, in cores |
|---|---|---|---|---|---|---|
| 77a47a5 | 1.2% | 3.4 to 3.5% | 7.9 to 8.4% | 19 to 20% | 28% | 3.12, 3.38 |
| a502941 | 0.6 to 0.7% | 1.7 to 1.9% | 5.0 to 5.6% | 14 to 16% | 19 to 22% | 2.55, 2.10 |

The head's and the room's figures include changes to the filter itself between those commits. The relay did not change.

Heads took 62 to 70 MB, mostly heap, which old shapes were never given back from. With large arrays mapped apart, and
the nets' weights loaded before the fork, they take 53 to 58. One node in a room still reaches 60 to 66.

**Wrong guess:** that the noise floor could lag by 16 blocks, since it moves so slowly. A node that booted in
mid-sentence then coded a second of fallbacks far too coarsely. It is now brought up to date whenever it is read.

## Past the limit
Four rooms on 8 cores. At first the mesh did not shed load, but thrashed: heads spent 4.3 cores on frames that came too
late, were starved until the coordinator took them for dead, and each new plan made every head rearrange its filter.

(The order in which a room sheds work today is in [protocol-groups.md](../docs/protocol-groups.md#when-processors-are-short).)

So a head that finishes a quarter of its slots late now rests (`mesh/filtering/stamina.py`), for longer each time, and its streams
go out degraded. And the lab runs nodes a little nicer than their relay and gateway. One run each on the slower machine;
the last row also has 32 ms more slack, from the shorter window.

| | Epochs a minute | Late | Delay, p99 | Degraded | 1 dB misses |
|---|---|---|---|---|---|
| Neither | 64 | 56% | 447 ms | 94% | 21 |
| Heads rest, as first built (4e84549) | 8 | 16% | 277 ms | 76% | 55 |
| and nodes are nicer | 8 | 6% | 268 ms | 69% | 2 |
| Both, as they are now | 8 | 12% | 273 ms | 81% | 7 |

Every frame was saved in the first row and the last; the others were not looked at for that. But late frames stay far above 1%, since what cannot be shed (members,
spares, keepers, relays, gateways) took about 5 of the 8 cores. And the 1 dB promise is not safe here. In the two runs
whose misses were traced, a mostly degraded stream was scored as the room's loudest talker, so that its few muted frames
counted against it.

**Wrong guess:** that shorter scheduler slices (`sched_setattr`) would let the light processes past the heads. With
three rooms, late frames were 1.6 and 3.5% with them and 1.1% without on one machine, and 11% against 15% on the other.

## What is left
Heads are two thirds of the cost, and all eight solve nearly the same model of the same 24 signals. A head can already
stand in for other streams, so fewer heads would be the largest saving by far. A starved room now does just that. Others do not: the design has each
group filter for itself, and the busiest node would be busier still. After that comes a cheaper head
([heads.md](heads.md)), and the 60 beacons a second that every node opens.

## Page faults, again

To get a node under 60 MB, glibc had been told to give back any 2 MB of free heap. On a 32-core Xeon virtual machine a
busy head then took 17,000 page faults a second. Keeping 32 MB cut that to 1,800. In one 45 s babble each way, the room
went from 5.2 to 5.0 cores, degraded frames from 3.6% to 2.1%, and gain from 9.9 to 10.5 dB, for 3 MB more a head.
Flushing denormals in the kernel was tried for the same reason, and made no difference.

That machine does not carry a venue. Before this change, `venue-1020` on it delivered and saved every frame, but 98%
were degraded and 38% late; eight of its rooms (480 nodes) still had 68% degraded and 5% late.

## Processors without AVX-512

Every machine that we had developed on had AVX-512. On the first that did not, a lively room alone on 32 cores had 82 to
91% of its frames degraded, and no gain at all: its heads were too slow, and rested.

**A wrong guess:** that the machine was just slow. That led to something worth having all the same. A head that needs
over 42 ms for a slot now drops to ten nodes and one round before it rests. With the filter made 2.6 times as slow, a
40 s lively room went from -0.9 dB (91% degraded) to 4.8 dB (17%); ten nodes alone gave 0.2 dB (52%).

The cause was the kernel. Its vectors were 16 floats wide, and for narrower registers GCC made very poor code of them.
One busy head's slot, on one Xeon, twice each:

| | 16 lanes | 8 lanes |
|---|---|---|
| with AVX-512 | 21, 26 ms | 28, 29 ms |
| without | 63, 69 ms | 22, 33 ms |

`setup.py` now picks the width for the machine that it builds on.
