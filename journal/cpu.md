*Current, except that the heads' figures are those of the filter of version 0.2, and that [overload.md](overload.md) has what now happens past the limit.*

# What a room costs, and what happens past the limit

## Where it stands
**One quiet 32-core AMD machine carries 480 nodes with every head filtering and no promise broken.** It carries 840 with
under 1% of frames late, but then misses the 1 dB promise about once in 2,000 frames. It runs `venue-1020`, but misses
four of the five targets for it.

Real processes and LibriSpeech, on a virtual machine without AVX-512, one run each. Its memory had been touched
beforehand, since a fresh one's first run stalls on its host's page faults.

| `venue-1020` | Aim | 5a40251 | edc0165 |
|---|---|---|---|
| Gain | | -7.1 dB | 5.1 dB |
| Degraded | | 90% | 8.6% |
| Late | 1% | 21.9% | **1.6%** |
| Misses of 1 dB | none | 469 of 6,030 | **18** of 51,663 |
| Degraded frames that did not match their microphone | none | 3 | **1** |
| Cores a room | 1.4 | 1.61 | **1.52** |
| Busiest node, in cores | 0.2 | 0.13, mostly at rest | **0.31** |
| Largest node | 60 MB | 64 MB | 43 MB |
| Saved; lost | all; none | all; none | all; none |

Rooms in the same mix at edc0165, for 60 s with no faults; but the row for 17 is the run above. Heads and senders are
those of the last plans. Every frame was saved in every run, and none was lost.

| Rooms | Nodes | Cores a room | Heads / streams | Senders a room | Gain, dB | Degraded | Late | Delay, p99 | Misses of 1 dB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 60 | 1.76 | 8 / 8 | 24 | 10.0 | 1.1% | 0% | 211 ms | 0 of 958 |
| 2 | 120 | 2.00 | 16 / 16 | 24 | 11.2 | 1.0% | 0.08% | 210 ms | 0 of 3,011 |
| 4 | 240 | 1.98 | 32 / 32 | 24 | 9.3 | 0.9% | 0.09% | 211 ms | 0 of 4,663 |
| 8 | 480 | 2.16 | 64 / 64 | 24 | 10.2 | 0.9% | 0.18% | 216 ms | 0 of 12,912 |
| 12 | 720 | 1.84 | 45 / 95 | 24 | 9.1 | 1.9% | 0.32% | 234 ms | 2 of 17,379 |
| 14 | 840 | 1.73 | 48 / 111 | 24 | 8.1 | 3.4% | 0.67% | 243 ms | 11 of 22,070 |
| 17 | 1,020 | 1.52 | 34 / 136 | 11 | 5.1 | 8.6% | 1.6% | 258 ms | 18 of 51,663 |
| 21 | 1,260 | 1.28 | 42 / 168 | 10 | 2.7 | 19% | 2.6% | 265 ms | 402 of 25,534 |
| 30 | 1,800 | 0.94 | 60 / 239 | 8 | -5.0 | 87% | 17% | 368 ms | 357 of 6,019 |

From 12 rooms on, the cost a room is not what it needs but what it is left: the machine stays 70 to 90% busy. At 21 and
30 rooms, 4 and 8 degraded frames did not match their microphone, and at 30, 23 frames failed the check of `emitted_at`.

## All but the heads
The aim was to halve it, and it fell by a sixth. One meeting alone on that machine, in cores, once most talkers are found:

| | Spares | Members | Keepers | Gateway | Relay | Coordinator | Time source | All these | Heads |
|---|---|---|---|---|---|---|---|---|---|
| 5a40251 | 0.248 | 0.258 | 0.204 | 0.137 | 0.131 | 0.069 | 0.037 | 1.08 | 1.50 |
| edc0165 | 0.199 | 0.219 | 0.141 | 0.136 | 0.116 | 0.066 | 0.031 | 0.91 | 1.12 |

The heads' share is told in [heads.md](replaced/heads.md). The cures for the rest were not measured one by one, but for the first:

| Bottleneck | Cure |
|---|---|
| Resampling took 0.1 of a core a room, only without AVX-512: its vectors too were wider than the registers | The width of the machine. A block takes 6 us, not 52. |
| Each silent frame was announced by itself, and woke four keepers | They wait for company, until one of two fixed ages. A keeper steps 49 times a second, not 72. |
| Keepers hashed all that they overheard, and synced ten times a second | They hash what is chosen, and sync every 0.15 s. Their reports no longer wake the gateway. |
| A member opened three beacons at every step. The first datagram of a step costs about 75 us, and each further one 5. | It lets them wait for four slots (`Tune.patience_s`). |
| With a node rebooting every 20 s, all 60 heard dense beacons all the time | They have a topic of their own ([time.md](time.md)). |
| The relay sent most stations two bundles a step | The second goes only if that step can use it. |

What is left is flat: in a member's profile on the full machine, no function but the resampler took over 5%. A room
makes some 2,000 steps a second, each on cold caches. Not built, since each would add a few milliseconds of delay:
sending a member's sketches with its signal, announcing audible frames together, and a coarser grid of wake-ups.

## Past the limit: fewer heads
The order in which a room sheds work is in [docs/internals/overload.md](../docs/internals/overload.md#the-ladder).
It comes from these runs on virtual time, one of each, with the limits forced. A few late frames can move one run's gain
by 2 dB, so only the order is to be trusted.

| Gain, dB | Lively, 50 s | Meeting, 60 s |
|---|---|---|
| 8 heads | 9.5 | 8.8 |
| **2 heads** | 9.7 | 8.8 |
| 2 heads and 16 senders | 7.6 | 2.5 |
| the same, filtering lightly | 6.4 | 7.6 |
| 2 heads and 8 senders | 4.7 | 5.9 |

At first two heads lost 0.6 and 1.9 dB, with up to 0.9% of frames late, and traces of the air showed two causes. A
reference that another node heads sent 950 bytes a block even in silence, which was too much for a fallback and jammed the
repairs; it now does so only for its first 12 s. And after a spell of loss a head asked a dozen nodes for two blocks each,
one of them not yet sent, and the answers shut the channel for 18 ms. The last three rows are from before the second cure.

Rooms with processors to spare keep a head for each group. That is the design, a head with four streams takes 0.3 of a
core, and it keeps the 1 dB promise less well.

One lively room on 2 cores gained 6.8 dB, with 6.6% of frames degraded, 1.8% late and 4 misses of 1 dB in 3,177; a
meeting gained 7.5 dB, with 6.5%, 1.2% and none (ca5472e, 90 s each).

**Wrong guess:** that filtering at a lower priority would keep the rest on time. Only root may raise a priority again, so
a head's long steps ran in a thread of their own (7288111, removed in ca5472e). Four rooms on 8 cores, 70 s, one run each,
in two rounds:

| Heads' priority | Degraded | Late |
|---|---|---|
| as the other nodes' | 6.3%, 5.6% | 1.5%, 1.4% |
| nicer, by 5 and then by 3 | 17%, 5.9% | 1.5%, 1.4% |
| `SCHED_IDLE` | 49% | 1.3% |
| as the others', with short slices for the relay and the gateway | 6.6% | 1.6% |
| nicer by 3, spares too, and short slices | 9.0% | 2.6% |

Heads are by then under a third of the load, so it is mostly the light duties that keep each other waiting. The more a
head gives way, the more fallbacks there are, and it is fallbacks that come late.

**Not shown to help:** waiting longer to take heads and senders back. With 8 s of calm (ca5472e) every room tried at
about the same time, and overloaded the machine again. With 15 and 90 s, 17 rooms made fewer plans, but had 7.0% of
frames degraded against 7.3%. They still come in bursts: in `venue-1020`, 1 to 6% in most spans of 5 s, and 20 to 38% in three.

## Still open
- **A head with four streams misses 1 dB too often.** Most misses are in windows that a spell of loss has thinned, or with
  8 senders. It sends the plain reference if a third of its nodes are missing, which is not enough. In one room on virtual
  time, a talker with a very clean microphone had 27 misses with 2 heads and 16 senders, 10 with `--caution 5`, and 4 with
  8 heads. The guard should be trained on such heads.
- **A stream that is mostly degraded sounds like its loudest neighbour**, and is scored as that talker's. Its muted frames
  then count as misses. That is the likely cause of the hundreds at 21 and 30 rooms, which also had 10 and 80 ghost streams.
- **A lone degraded frame sometimes fails to match its microphone.** Those traced lay next to, or were, a fallback to
  another node. Whether the frame or the checker's placing of it is at fault is not known.

## The first measurements
All that follows is older. Real processes, 60 nodes, 8 talkers, LibriSpeech, seed 7, 45 s, one run each at a502941, on an otherwise idle
8-core AMD EPYC virtual machine, with a sampling profiler on:

| Room | Cores | Of which heads, once all are found | Busiest node | Largest node | Late | Degraded |
|---|---|---|---|---|---|---|
| Meeting | 1.73 | 1.08 | 0.13 | 64 MB | 0% | 1.0% |
| Lively | 2.87 | 2.23 | 0.25 | 61 MB | 0.1% | 0.8% |
| Babble | 4.04 | 3.09 | 0.36 | 65 MB | 0.4% | 1.7% |

Weighted as in `venue-1020` that is 2.3 cores a room, or 39 for the venue. Hosts differ by more than most changes below
do: the same meeting took 2.1 and 2.55 cores on a second such machine, and 3.07 on a 32-core Xeon with a load of 20 from other
work. So one 32-core machine could not carry 1,020 nodes with every head filtering.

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

## Past the limit, at first
Four rooms on 8 cores. At first the mesh did not shed load, but thrashed: heads spent 4.3 cores on frames that came too
late, were starved until the coordinator took them for dead, and each new plan made every head rearrange its filter.

So a head that finishes a quarter of its slots late (now a third) rests (`mesh/filtering/stamina.py`), for longer each time, and its streams
go out degraded. And the lab runs nodes a little nicer than their relay and gateway. One run each on the slower machine;
the last row also has 32 ms more slack, from the shorter window.

| | Epochs a minute | Late | Delay, p99 | Degraded | 1 dB misses |
|---|---|---|---|---|---|
| Neither | 64 | 56% | 447 ms | 94% | 21 |
| Heads rest, as first built (4e84549) | 8 | 16% | 277 ms | 76% | 55 |
| and nodes are nicer | 8 | 6% | 268 ms | 69% | 2 |
| Both, as they then stood | 8 | 12% | 273 ms | 81% | 7 |

Every frame was saved in the first row and the last; the others were not looked at for that. But late frames stay far above 1%, since what cannot be shed (members,
spares, keepers, relays, gateways) took about 5 of the 8 cores. And the 1 dB promise is not safe here. In the two runs
whose misses were traced, a mostly degraded stream was scored as the room's loudest talker, so that its few muted frames
counted against it.

**Wrong guess:** that shorter scheduler slices (`sched_setattr`) would let the light processes past the heads. With
three rooms, late frames were 1.6 and 3.5% with them and 1.1% without on one machine, and 11% against 15% on the other.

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
