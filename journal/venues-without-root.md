*Current.*

# Venues without root, and what is left of a room's cost

## The problem
As root, the lab raised its senders, heads, gateways, proxy and recorder above the spares. No other user could, and `micmesh host` did not. So [the venues' figures](a-room-in-one-core.md) were not the product's.

## The rule
No program raises its priority. A node that shares a machine with its gateway lowers its own, by one call that the lab and `micmesh host` share: a niceness of 4, and a time slice of 4 ms.
From Linux 6.12 on, a program that wakes with a shorter slice can preempt it. Older kernels ignore the slice.

## Figures
Two half venues ran side by side for 80 s on a virtual machine of 32 AMD cores, with development voices and the venue's faults. Nine rooms on 17 cores stand for `venue-1020`, and 14 rooms on 15 cores for `venue-1800`.
The two versions took turns, and the cores waited for their host for 5 to 35 s a run. Each half has its own proxy and recorder, so **these figures do not show that one of each carries a whole venue** without priority.

| | Niceness alone (9e82314b) | With the long slice | Needed |
|---|---|---|---|
| Half of 1,020: gain, dB | 9.5, 9.8, 10.7 | 10.2, 10.1, 10.8 | 9 |
| late | 0.40, 0.34, 0.18% | 0.39, 0.40, 0.11% | 0.5% |
| delay at 99%, ms | 240, 238, 236 | 241, 237, 235 | 250 |
| misses of 1 dB | 29, 4, 2 | 1, 2, 1 | |
| cores a room | 1.36, 1.34, 1.33 | 1.29, 1.32, 1.35 | aim 1: **missed** |
| Half of 1,800: gain, dB | 4.8, 5.3, 4.6 | 4.3, 5.8, 5.7 | 3 |
| late | **3.3**, 2.4, 1.9% | **3.2**, 1.4, 1.6% | 3% |
| delay at 99%, ms | 514, 267, 260 | 278, 258, 259 | |
| misses of 1 dB | **354, 258**, 11 | **194, 328, 247** | |

Every frame was saved, and no other promise was broken. The slice gained in five pairs of six, by 0.35 dB on average, which is within the spread of the runs. Root's priorities were not run beside these.
The larger venue's misses were not traced. Its rooms all began with one head and eight senders, and about half had no more at the end.
That cut alone does not explain them. Fourteen rooms of the same names, held to it on virtual time, had 4 misses in all and gained 7.3 to 10.6 dB. So it is probably lateness that costs the misses, and about 3.5 dB.

## The lab starved its own rooms
Three rooms on three cores all lost frames in the middle of each run, some for ten seconds. The lab was then sampling every process's memory, for which the kernel walks all their pages.
It now samples only each room's largest node while the rooms sound, and the rest afterwards. That was not measured by itself, and both columns above have it.

## What failed
Three rooms on three cores of a busy machine, 45 s, with the old sampling:

| | Gain, dB | Late |
|---|--:|--:|
| Root's priorities | 5.9 | 1.0% |
| Nodes at a niceness of 4, twice | 2.8, 5.8 | 3.3, 1.6% |
| And short slices for senders, heads, gateway, relay, proxy and recorder | 1.6 | 6.1% |
| The like, with long slices for the other nodes | 1.7 | 4.9% |
| Short slices, and root's ranks within the niceness of 0 to 14 | 2.6 | 4.8% |

**Our wrong guess was that such runs could decide anything.** One setting spans 3 dB, so the 2.6 dB that one pair had given to root's priorities meant little.
Giving each of three like rooms its own setting, in turn, showed more. With none, 4.9, 2.0 and 4.7% were late. With short slices for its gateway and relay it was 2.1, 1.6 and 2.1%, and short slices for its senders added nothing.
A long slice for nodes gives the same order with one rule, and none for the lab's relay.

The later rule for shedding (1408dee9) was suspected of costing gain. It was not compared with the earlier one, and stays.

## Why a room still takes over a core
`lively` with two heads, from 15 to 70 s on four cores of a busy Zen 5 machine, in one run. A timer sampled each station's stack, and `benchmarks/floors.py` ran beside it. The other floors are estimates from each role's page.

| Role | Cores | Times its floor | Where its time goes |
|---|--:|--:|---|
| 2 heads | 0.42 | about 5 ([earlier](fused-filter.md)) | Half is in the filter's and the nets' kernels. No other line has over 2%. |
| 21 members | 0.17 | 3.0 | The native routine 38%, hearing 25%, the lab's microphone 13%, reviews 7% |
| Gateway | 0.125 | 5.7 | Hearing 25%, publishing 14%, choosing 11%, chores 10%, the archive 10%, one client 6% |
| 31 spares | 0.11 | 4.5 | Hearing 37%, of which signatures are 10; the native routine 20%, the lab's microphone 19%, reviews 9% |
| 4 keepers | 0.105 | 8.0 | Waking and the disk's threads 20%, opening 19%, storing 9%, acks and reports 9%, news 6% |
| Coordinator | 0.10 | [many](coordinator-cost.md) | The tracker 41%, identity 18%, hearing 14% |
| Time master | 0.025 | 3.8 | The native routine 58%, lending it 15%, hearing 10% |
| Archive, relay, proxy and recorder | 0.09 | | |
| **A room** | **1.16** | | |

The nodes' floors hear almost nothing and have no microphone, which explains most of the excess of members and spares. In three starved rooms, `perf` gave half of the busy time to the interpreter and 16% to the kernel.
No saving with the same output is large, so none was built:

| Saving | At most, of a room |
|---|--:|
| A native loop for keepers. A routine stops at each datagram, and a keeper wakes for little else. It would take over only its sketches. | under 1% |
| Storing and acknowledging in C, which would put protocol there | 2% |
| A library that checks signatures twice as fast | 1% |
| A microphone that costs the lab nothing | 4% |

What does bring a room under one core is dropping its second head, as a full machine does: 0.88 to 0.93 above, with fewer senders too.
