*Its choices stand. [The native routine](native-routine.md) came after it, and has the current figures.*

# What members, spares, keepers and the time master cost

These roles took 0.9 cores of a room that should take one in all. They now take 0.55.

## Roofline

A floor is a process that wakes as often as the role must, does its arithmetic, seals and sends (`benchmarks/floors.py`).
It hears nothing, proves nothing, and has none of the lab's devices. It ran beside each room, so its caches were as cold.

The runs are of `lively` for 45 s with development voices, as real processes on 4 cores of a busy AMD EPYC virtual
machine (`benchmarks/roles.py`). Figures are thousandths of a core for one process.

| Role | In a room | Floor | Before, two runs | At 6fa4e17b, one run | Times its floor |
|---|---|---|---|---|---|
| Spare | 31 | 0.69 | 9.6, 9.6 | 4.8 | 14, and now 6.9 |
| Member | 21 | 2.6 | 17.8, 17.4 | 11.9 | 6.8, and now 4.6 |
| Keeper | 4 | 3.0 | 43, 41 | 26 | 14, and now 8.6 |
| Time master | 1 | 6.0 | 73, 68 | 46 | 12, and now 7.7 |

The old code was short of processors on those cores, so its members did not always send. That flatters it.
The master's floor is for 62 beacons a second. In these runs it sent about 200, since some follower was nearly always
unsure of its rate. In a simulation of the clocks alone that ends after 20 s. Why it lasts here was not traced.

`clock_error_ppm` was 1.00 before and 1.18 after, in one run each, which cannot tell them apart. Both saved every frame and had none late.

## Each change

Each row adds to the one above. One run each, so a tenth is noise.

| Commit | Change | Spare | Member | Keeper |
|---|---|---|---|---|
| | Before | 9.6 | 17.6 | 42 |
| e03bdeba | Coding, sketching and predicting are one native call each ([the decoder](exact-decoder.md)). The room was starved | 9.5 | 19.4 | 42 |
| 24d259d5 | Routine datagrams open in one native call. A heartbeat that repeats is not decoded again | 7.5 | 16.2 | 37 |
| 78c4c2bb | A step's beacons go through a native Kalman filter together | 7.3 | 18.7 | 37 |
| 87265f3c | One announcement a second is checked | 6.0 | 14.8 | 32 |
| 5d1be98e | A step does only what is due. Calm nodes read lazy datagrams twice a second | 5.1 | 12.0 | 29 |
| 6fa4e17b | Shorter paths for a timer, a cached line for room time, and most spares read once a second. Two heads, and a cheaper lab | 4.8 | 11.9 | 26 |

## Choices

- **The native way in can only accept.** `_link.c` reads the link's own replay filter and tables, and leaves every
  refusal to Python, so the rules are written once. It takes one datagram a call, since a beacon may change which later ones are fresh.
- **Announcements keep their signatures.** A MAC for each node would be cheaper to check. But 32 bits would then guard
  a term, which a node never forgets. Setting them aside unchecked saves their handling too.
- **Spares still send sketches every 256 ms.** Half as often would delay the finding of every talker.
- **Members still wake apart for their sketches.** Sent among the signals, they would hold the last one up by about 4.5 ms.

## Wrong guesses

- We expected native arithmetic to matter. It showed no gain here: `perf` later put it at 6% of a plain node, the
  kernel at 10%, ciphers and signatures at 7%, and the interpreter at 66%, with no hot spot.
- The last row was expected to take a quarter off a member. It took nothing that one run can show. With two heads, more references code finely, which may hide some.
- At first any datagram could bring a review forward, a replay could be set aside as an announcement, and a refused heartbeat
  could displace the remembered one. The test that an outsider changes no byte failed until all three were mended.

## What is left

**No native loop was built.** Python still runs at every wake. Timers in a member, which add about a quarter, gave 13,500 µs a second:
cutting, coding and sending 5,500; opening and dispatch 3,000; reviews 700; the lab's devices 2,400. We estimate that a loop in C would save
1 to 2 of a member's 12 thousandths, or about 3.5 if the lab's radio and microphone and the real ones were inside it too. That is
an estimate, and not a bound. It would bring a member near its aim, and not a spare, which spends half its time on what it hears.

A keeper wakes 30 times a second, and its disk's threads 50 more. Fewer requests for acks would help it most.

## Memory and start

`benchmarks/node_memory.py` steps one node that has no other role, without PortAudio, on x86-64:

| | Resident | Of that, its own | Processor time to start |
|---|---|---|---|
| With scipy's packages | 136 MB | 84 MB | 1.36 s |
| With only three of scipy's kernels | 67 MB | 37 MB | 0.42 s |

The aim was 60 MB. The other 30 MB are clean pages of libraries. A keeper's log adds up to 24 MB, and a full spool 14.
Loading the filter and the tracker only when needed would save about 5 MB, but would slow a new head's start. No board was used.
