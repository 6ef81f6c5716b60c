*Current. A head costs 8% less, and its frames wait 11% less for it. A room costs about 3% less, and is still five times its floor.*

# What resting streams cost, and a head's way to its frames

## The problem
A room takes 1.2 to 1.5 Zen 3 cores, against a floor of 0.2 of a Zen 5. A head's work lies on every frame's way to the client.
In a meeting five frames in six are of a resting stream, whose talker is known and silent, and [that was the largest lever left](where-the-time-goes.md).

## How it was measured
A meeting and a lively room of 60 nodes, with two heads and eight talkers, ran for 55 s on virtual time (seed 108, development voices).
`benchmarks/replayed_nodes.py` taped each node. Tapes were replayed from 30 s on, with sleeps between the steps, and old and new ran at once on one core, so that they met the same host.
The machine was a busy Zen 5, on which the same replay differed by up to a quarter from one minute to the next. Parts were timed by wrapping them, and found by a tracer that timed each line.

## What resting streams cost
One boardroom ran with 2 talkers and with 8, of whom 1.1 spoke at once, so both had about 19 frames with sound a second. The second had 110 silent frames a second, and the first 13.
These are the stations' steps on virtual time, without their devices, by an earlier form of `benchmarks/virtual_roles.py`. The runs met different loads, so each figure is first divided by that of its own run's members and spares.

| With six more resting streams | Seed 108 | 109 | 110 | With two, ms a second |
|---|--:|--:|--:|--:|
| Heads | +12% | +3% | +26% | 250 |
| Gateway | +36% | +11% | +26% | 50 |
| Keepers | +28% | +21% | +29% | 35 |
| Coordinator | +2% | -5% | +15% | 80 |
| **All stations** | **+10%** | **+3%** | **+16%** | 600 |

**So resting streams are about a tenth of a room, and not a quarter.** Members and spares also pay a little for larger plans, which this leaves out. Without the division the rows of all stations are +22%, +64% and -1%.
A silent frame is 85 bytes, and no coder runs for it. All six streams' frames are about 65 kbps, without the radio's headers.

## The floors
*Warm* is the same replay with no sleeps. It shows what this code would take if its data stayed in the caches. The floors are those of `benchmarks/floors.py` and of [the filter's count](fused-filter.md), for each process.

| A meeting, ms a second | Floor | Warm | With sleeps |
|---|--:|--:|--:|
| Head | 15 to 28 | 94 to 153 | 163 to 168 |
| Coordinator | 10 | 53 to 80 | 86 to 91 |
| Keeper | 3.0 | 4.2 to 6.8 | 17 to 19 |
| Member | 2.6, with its sending | 1.4 to 2.2 | 5.8 to 6.6 |
| Spare | 0.7, likewise | 0.9 to 1.0 | 2.8 to 2.9 |

About two thirds of a calm node's or a keeper's steps is therefore waiting for memory. A head is 55% interpreter, numpy and allocator, and 38% kernels.

| A head's step that filters, in a meeting | ms, now | What bounds it |
|---|--:|---|
| Two solves | 1.3 | They read 7 MB of covariances. No line of them has over 2.2% of a head |
| The network's layers | 0.95 | Its 36 products take 0.67 cold, and 0.53 when repeated at once |
| Features, risks, transforms and the guard's kernels | 0.85 | |
| Decoding 24 signals | 0.3 | |
| About 4,900 lines of Python, and their small numpy calls | 3.8 | No line has over 0.06 |

## What was done
A kind of numpy call that has not run since the last solve costs 15 to 50 µs, whatever its size. The guard made a few hundred, for resting streams as for any.
These are µs a slot, as the range over eight replays of four heads. The last row is of four.

| Each change | Before | After |
|---|--:|--:|
| The guard's choice is one kernel | 243 to 284 | 50 to 65 |
| Timbres are one transform and one kernel | 201 to 235 | 54 to 67 |
| Carrying out the verdicts: a substitute is decoded only for a frame that may be replaced, and a power is one product | 363 to 460 | 219 to 295 |
| The talkers' fits are one kernel | 148 to 167 | 23 to 32 |
| The references' own frames: rumble is measured only for a passthrough. The third row pays for that | 227 to 279 | 144 to 191 |
| Who is awake is worked out on lists | 41 to 46 | 19 to 24 |
| A signer's public key is kept. Every node gains that | 68 to 79 | 62 to 71 |
| The awaited nodes are listed once a plan, and a missing signal needs no generator | 397 to 475 | 330 to 396 |

Together, but for the last row, which took a further 0.2 to 1.4% off a head:

| Old, then new, twice | A head, ms a second | Its step that filters, mean ms | The longest |
|---|---|---|---|
| Meeting, one head | 173, 158; 184, 171 | 8.2, 7.2; 8.6, 7.8 | 77, 23; 99, 39 |
| The other | 184, 170; 184, 172 | 8.5, 7.5; 8.5, 7.6 | 50, 42; 75, 28 |
| Lively, one head | 196, 185; 215, 204 | 9.0, 8.4; 10.0, 9.3 | 14, 14; 16, 15 |
| The other | 206, 192; 212, 195 | 9.6, 8.7; 10.0, 8.7 | 15, 13; 17, 15 |

The 99th percentile fell in seven of those pairs, by up to 1.8 ms, and rose in one, by 3.4. The room's 3% follows from the heads' share. Real rooms differ by more than that, so none were compared.

**The longest step was a room's sixth or seventh talker.** The covariances had four spare places, and then were all moved, which took 33 to 66 ms with a frame waiting. They now have 16. A new talker still takes 4 to 15 ms, and more on a busy host.
Our first form of that cost a head 30 to 40 MB once its microphones had changed in number a few times, since the heap clears what it reuses. The places are now mapped, and such a head takes 10 to 25 MB less than it did before.

**The sound is the same.** The filter's arithmetic is unchanged. The guard's differs in its last bits, which could flip a close decision, but the four heads sent the same 19,438 messages.
With the three kernels, both whole rooms left the same files, byte for byte.

## What lost

| Trial | Result |
|---|---|
| Debian's and conda-forge's Python 3.11, which are optimised by profile and linked statically, as ours is not | With sleeps, -4% to +3% in all five roles |
| Python 3.14, with immortal objects | +1% for a head, a coordinator and a spare, and +12% for a member and a keeper. It sent the same bytes |
| A head keeps its channels as a set, to pick its blocks | 15 µs, so it was taken back |

Each is one run of replays. They do not fork, so they cannot show what sharing immortal objects between nodes would save.

## Not built
These are estimates from the profiles.

| Option | Gain | Why not |
|---|---|---|
| A speaking stream's frame leaves before the resting ones are served | 0.4 ms for that frame | Only the coding and sealing could wait, since each verdict needs all the streams. And the gateway publishes a slot's frames together |
| Reports and the partner's streams wait until the frames have left | 0.2 ms | Learning, weights, embeddings and the clear signal already do. A stalled room sends the partner's frames at once |
| Signals are decoded as they come | 0.15 ms | Over half come after the last look but one |
| A head lets only its partner's resting streams sleep | 2% of a head | Two sleepers are woken for each frame, so about one source would be saved. [Letting all sleep](fused-filter.md) doubled the misses |
| The network as one native program | 4% of a head | Its wiring would be written twice |
| Keepers do not hear silent frames | 0.4% of a room | It needs a topic, and shifts every room |
| [One record a slot for resting streams](cost-of-a-room.md) | Under 4% of a room | It is a new stored format |
| The coordinator skips the step after each heartbeat | 0.3% of a room | Small |

Hardly a wake does nothing. Of a keeper's 32 steps a second, 17 answer a record, 8 write or report a sync, and 4 to 6 serve its own sound. A head sleeps three times a slot.
[Dense beacons](calm-nodes.md) did not go on in the one real room that we traced. Its followers were unsure for their first 25 s, as they are meant to be, and for a few seconds more where it began starved. So a figure that counts from 15 s includes them.

## What stands in the way
Nothing that is left is over 1.5% of a room, unless it changes the sound or a format. A faster interpreter gains nothing, since the time goes on fetching each process's own objects after a sleep.
Only code that touches far less memory would help: the hearing of calm nodes, a keeper's storing and a head's bookkeeping in C. That would put decisions outside Python.

**Wrong guesses:** that resting streams were a quarter of a room; that an interpreter without profile-guided optimisation was costing us a tenth; and that spare places cost no memory until they are written.
Our first timbre kernel also took in the bin at exactly 1,500 Hz, as did its twin. The replays found that, in 16 messages.
