*Current.*

# Overload costs gain, and nothing else

## The problem
At 419c8d74 `venue-1020` collapsed on a quiet machine of 32 cores: -17 dB, 90 s behind, and an eighth of its frames
unsaved ([O303](bugs/O303-a-starved-venue-ends-unsaved.md)). [Shedding heads and senders](cpu.md) left about 1.3 cores
a room, and below that the collapse fed itself. Four rooms on 6 cores show it, with the state of each logged every 2 s:

1. A refresh of the tracker holds up its node's heartbeats. Each room changed coordinators 3 to 11 times in a minute.
2. The room is then blind, so all 60 nodes spool. A spare cost 15 thousandths of a core, against 9.
3. Late senders pass for a full radio. All four rooms reached congestion level 4 or 5, which stops the sketches.

The checker missed the worst of it, since a room that made no frame broke no promise. Promise 5 now fails such a room.

## What was built
[docs/internals/overload.md](../docs/internals/overload.md) says how it works. Each row below adds to the one before. They are real processes
for 60 s on 6 cores of a shared AMD machine, with development voices and two kinds of kill, one run each. Runs of the
same code differ by a factor of 2 in late frames, so only large steps mean anything. The parts of a row were not measured apart.

| Change | Rooms (as nodes on 32 cores) | Late, in spans of 5 s | Furthest behind | A spare, in thousandths of a core |
|---|---|---|---|---|
| 419c8d74 | 4 (1,280) | 48 to 99% | 57 s | 14.8 |
| Waits grow with lateness; signals and acks say how long they were held; fewer beacons, acks and requests; the spool codes 32 frames at once | 5 (1,600) | 14 to 77%; and 62 to 100% under a profiler | 26 s; 55 s | 9.4; 11.5 |
| Spares wake half as often and skim the gateway's announcements; the lab's nodes are nicer | 5 | 0 to 12% | 9 s | 5.8 |
| The same | 4 | 0 to 8% | 1 s | 5.8 |
| The gateway steps four times a slot, and the tracker looks half as often | 4 | 2 to 8% | 1 s | 5.6 |
| The same | 7 (2,240) | 8 to 100% | 20 s | 5.8 |
| A severe shortage stops all filtering | 7 | 0 to 73% | 11 s | 5.8 |
| A plan wakes only its new senders | 7 | 2 to 55%, after the first 15 s | 15 s | 4.7 |

The gateway's beat took it from 155 steps a second to 108, and from 0.24 of a core to 0.21. The heads took whatever was freed.
While spooling, the spool is 17% of a spare's time, where it was 33%. It is written as soon and as often as before.

## The lab was part of the collapse
With all of that, 2,240 nodes to 32 cores held on 6 cores, and yet `venue-1800` collapsed on 32: 88% late, 80 s behind,
13% unsaved, and two coordinators a room. Its processes waited only 10 to 18 ms for a processor, so they were waiting for
something else. Comparing each long step with the kernel's count of time in the run queue showed steps that were blocked.

- **All processes appended to the same logs.** A write locks its file, so a writer that loses its processor holds up every
  room. Each process now has its own logs. Blocked steps fell from bursts of 30 to 50 a second to 2 at most.
- **Rooms that had booted slowed the forking of the rest.** The last of seven rooms had room time 3 to 6 s after its sound
  began, and its first streams began 10 s behind. Nodes now wait until 3 s before the start, as on virtual time.
- **Every node read its next 8 s of sound in the same half second.** They now take turns.

A run waits no longer at its end than it did.

## Results
`micmesh run scenarios/venue-1020.toml` on LibriSpeech, on an AMD virtual machine of 32 cores that ran nothing else, as root, with its
memory touched beforehand. Each commit was judged by its own checker, so 419c8d74 lacks promise 5. There was time for only one run of it, before the other three.

| Commit | Gain, dB | Late | Degraded | Delay at 99% | Talkers found | Saved | Misses of 1 dB | Also broken | Core-seconds that the host took |
|---|---|---|---|---|---|---|---|---|---|
| 419c8d74 | -17.9 | 97% | 100% | 111 s | 59% | 68% | 0 of 67 | 639 frames not archived; 28 breaches of order | 129 |
| b6216445 | -4.5 | 7.1% | 92% | 340 ms | 86% | all | 610 of 4,741 | `talkers_missing` in 4 rooms | 135 |
| b6216445 | -3.5 | 6.0% | 86% | 307 ms | 86% | all | 895 of 8,335 | in 3 | 49 |
| b6216445 | -1.6 | 4.4% | 72% | 283 ms | 88% | all | 1,612 of 16,430 | in 3 | 1 |

**The collapse is gone, but the aim of 95% of talkers and no other broken promise was missed,** and the streams are worse than the best microphone.
In the two smaller rooms that were traced, each missing talker had a stream from their best microphone. Most of its frames were degraded, and so
carried the others between that talker's turns, and the checker rightly gave it to nobody. The misses of 1 dB were not traced. Only cheaper heads can mend this.

**`venue-1800` was not run on this code.** Its last run, before the lab's changes above, collapsed. Seven rooms on 6 cores, with their own logs,
saved everything, and after the first 15 s were at most 2.5 s behind; before that, up to 13 s.

**A stall.** Three rooms on 6 cores, with 60 busy processes from 15 to 23 s, three times. At 419c8d74, on another machine, 42 to 70% of frames were still late 7 to 12 s afterwards.

| Captured | 15 to 20 s | 20 to 25 | 25 to 30 | 30 to 35 | Worst delay |
|---|---|---|---|---|---|
| Late | 1, 7, 12% | 1, 1, 2% | 0, 0, 1% | 0% | 0.4, 0.9, 0.8 s |
| Degraded | 100% | 100, 88, 99% | 37, 5, 26% | 2, 2, 3% | |

These leave out a stream's first 3 s. `tests/node/test_starvation.py` has a small form on virtual time.

## Options that lost
| Option | Figures | Why not |
|---|---|---|
| Spool only after 90 s while starved | The prototype's | It leaves 90 s of sound in memory alone. |
| Run the tracker in slices, between heartbeats | The prototype's; not built here | It makes generators of the tracker's functions. A heartbeat that says how long to wait does the same, and also serves a slow board. |
| The relay, the sketch and the codec in C | The prototype saved 0.08 of a core on the relay, and 13% of a spare | Waking less saved more, with no second copy of the channel's model. |
| MACs in place of signatures on announcements | About 10% of a spare | It weakens what a stolen node cannot do. To pass over an announcement is as safe as to lose it. |
| Nodes at a niceness of 10 (76810da6) | From gateway to client at most 77 ms, against 259 at 4 | Any other program then starves the nodes for seconds: after a stall, frames were late for 8 s more. The programs that deliver go first instead, where the user may ask for that. |
| Priorities by role, heads first | Degraded 63% against 69%; late 3% against 6% | That is within the noise, and only root may raise a priority again. |
| Shorter rests for heads in a starved room | None: other work took the cores during the runs | Not shown to help. |
| End the streams of silent talkers while nothing is filtered | Not built | Each turn would begin as backfill, and a short one could be lost. |

## Wrong guesses
- That a mean wait for a processor tells how starved a room is. It hid the locked logs for two rounds.
- That a coordinator was replaced by impatient followers. With patient ones it still stood down by itself, since it took its own
  long refresh for a freeze. The test of a stall found that.
- That a shortage could end 5 s after its signs. Three rooms on 6 cores then left it every 8 s, and were back within 1 s.

## The prototype's loss and failures
A prototype of the brakes and savings had lost 1.1 ± 0.8 dB on virtual time, and failed ten tests.

**The loss did not come again.** Six rooms of 60 s on virtual time, in pairs:

| Change | Gain, dB |
|---|---|
| The whole prototype, with development voices; with LibriSpeech | 0.0 ± 0.3; -0.2 ± 0.6 |
| Its brakes; its arithmetic in C; its gateway's grid, which changes only when a virtual gateway wakes | 0.1 ± 0.4; 0.0 ± 0.1; 0.7 ± 0.3 |
| The first brakes that were kept (76810da6, against its parent) | -0.7 ± 0.4 |

Any change to a datagram's timing deals the radio's losses anew. One talker with 10 s of turns lost 6 dB, and one with 18 s won 4, each with the same single
stream. So six rooms cannot tell 1 dB from nothing. That probably holds for the last row too, since no node is late on virtual time, but it was not shown with more rooms.

**The failures** were eleven here. Five came of its sketch in C, which went round the tests' stub; with that stubbed too, they pass. Three came of never relieving
a head, which is now so only where most nodes are late. One came of a path for beacons that skipped the replay filter, and one of sending a backlog after any pause;
neither was kept as it was. One held that a signal does not say how long it waited for a processor, which is now the point.

## Fallbacks and the way to the client
Across 34 machines, a frame took 8, 21 and 47 ms from gateway to client at 50, 90 and 99%. A gateway waited for a head until 238 ms
all the same, so 1,979 fallbacks came late. It now pings each client, and falls back sooner by half of the worst recent round trip
to the nearest, less the 4 ms that were allowed already. The limit is 216 ms, since heads' frames are due by 210. That covers a way of 30 ms.
The nearest client decides, or one slow reader would degrade the record for all. This has a test on virtual time, and was not measured across machines.
