*Current.*

# Priorities for a crowd of nodes

**On one quiet machine `venue-1800` gained 7.2 dB with 2.3% of frames late, against 4.0 dB and 10.7%, in one run each. The aim was 8 dB and 1%. On a slower machine with a busy host it still collapsed.**
The priorities are the lab launcher's. They change how the lab shares its cores, and do nothing for `micmesh host` or for a venue of boards.
[docs/internals/overload.md](../docs/internals/overload.md#priorities) has the design, and [where-the-time-goes.md](where-the-time-goes.md#the-kept-ladder-on-one-machine) the table.

## The problem
At 62e13582, on a quiet Zen 4, the venue did not collapse, but gained 3 dB with a fifth of the machine idle.
A core has 56 nodes. At a niceness of 4, three that are ready to run outweigh the proxy or a gateway, and a head has no more weight than each spare. Whenever the machine was full, frames were late all along their way.
In the seconds from 6 to 12, over a third of the late frames of streams that were already live had left their gateway in time.

## The roofline
A room has 1.07 cores. With 8 senders it takes about 0.72 of a Zen 4, with 16 about 0.85, and at the start over 1.
A frame waits for about 0.5 of that: head, senders, radio, gateway, keepers, proxy and client. So if those go first, they meet a machine that is half idle, even at the start.

## What was built
1. **Priorities by role,** from 150 nodes on a machine and 20 to a core. [The earlier ones](breaking-the-ladder.md#priorities-by-role) starved a dozen spares beside busy programs, and stalled real sound cards. These apply to neither.
   A spare's time slice is 8 ms and not 34, and a spare that hears of a stop is a spare no longer.
2. **A starved gateway waits for a head until 236 ms,** less the margin that it measures. It gave up at 224 ms however punctual it was.
3. **The ladder.** A late room whose groups are under 6 s old leaps to the small step if the machine is 90% full. A peak of load fades in 8 s and not 20, and 16 senders are taken up to a load of 87% and not 85%.

## Trials
`venue-1800` for 45 s with no faults and synthetic voices, on a Zen 4 of 32 cores whose host took under 0.5%. These were trial patches on 62e13582, **one run each**. The start weighs heavily in so short a run.

| Niceness of head, sender, coordinator, spare | Other changes | Gain, dB | Late, by the checker | Late, of all frames | Remarks missing |
|---|---|--:|--:|--:|--:|
| 4, 4, 4, 4 | None | 3.0 | 12.8% | 7.9% | 1 |
| 4, 4, 4, 4 | Each room on 4 cores | | | 6.1% | |
| 4, 4, 10, 14 | None | | | 8.0% | |
| 9, 9, 10, 17 | Every step taken at a higher load | 4.9 | 6.4% | 3.0% | 6 |
| 7, 9, 13, `SCHED_IDLE` | The same | 3.6 | 7.8% | 4.3% | 6 |
| 7, 9, 11, 17 | 16 senders up to a load of 95%; 236 ms | 6.3 | 5.4% | 2.5% | 8 |

**The priorities were not measured by themselves.** The nearest is the fourth row: 1.8 dB, and half of the late frames. Rows 4 to 6 kept the promise of order, and the first broke it 313 times.
The third row shows what matters: it is not enough that spares give way to heads. All nodes must give way further to the gateways, the proxy and the client.
**More remarks were missing in these short runs,** and that was not traced. The whole runs below lacked 1 or 2, with priorities and without.

## The whole scenarios
With LibriSpeech's voices, one run each. The Zen 3 ran a slightly earlier form, with 238 ms and 16 senders up to a load of 93%.

| | Machine; taken by its host | Gain, dB | Late | Degraded | Misses of 1 dB | Remarks missing |
|---|---|--:|--:|--:|--:|--:|
| `venue-1800`, with | Zen 5; 0.9% | 7.2 | 2.3% | 7.7% | 29 | 2 |
| Without | Zen 5; 1.0% | 4.0 | 10.7% | 13.7% | 59 | 2 |
| With | Zen 3; 17% | **collapsed** | 96% of all frames | 100% | not checked | |
| `venue-1020`, with | Zen 5; 1.2% | 11.8 | 0.5% | 3.0% | 12 | 1 |
| Without | Zen 5; 0.8% | 11.6 | 1.0% | 3.4% | 4 | 2 |
| With | Zen 3; 9.2% | **6.5** | 2.3% | 8.8% | 23 | 2 |
| Without | Zen 3; 3.5% | 8.3 | 1.8% | 6.8% | 33 | 1 |

Every frame was saved in each, the collapse too. Both checked runs of `venue-1800` broke the promise of order, 19 and 626 times. The last pair is against the changes, though its hosts differ.

### `venue-1020`, three times each
0635e265, which lacks these changes, and 91ec33bc took turns on another machine of 32 AMD cores, with a busy host. **That shows no gain.** The host kept the newer code waiting longer in every run, so it shows no loss either.

| | Gain, dB | Late, % | Degraded, % | Misses of 1 dB | Ghosts | The cores' wait for their host, s |
|---|--:|--:|--:|--:|--:|--:|
| Without | 7.0, 8.1, 9.4 | 3.7, 2.0, 1.5 | 8.5, 6.5, 6.3 | 10, 8, 36 | 4, 3, 3 | 189, 150, 45 |
| With | 8.0, 6.6, 8.9 | 1.9, 3.8, 1.4 | 6.4, 9.2, 6.0 | 22, 104, 6 | 6, 4, 0 | 495, 281, 197 |

Every frame was saved. The second run of each broke the promise of order, and every run lacked one remark of 959, also in the room track.

## The cost: slower mutes
**In a crowd a mute takes about twice as long to be confirmed,** probably since a spare must run at a niceness of 17 to hear of it. A tester ran 180 nodes on three quiet cores, twice with the priorities and twice without:

| Seconds until a mute was confirmed | With | Without |
|---|--:|--:|
| Alone | 4.1, 4.2 | 2.1, 2.2 |
| Beside three busy loops | 5.1, 7.0, 7.1, and one not within 10 | 1.6, 1.7, 6.1, 6.4 |

On a busy machine the tester saw the same, with one more mute unconfirmed after 10 s. None was falsely confirmed. Our own single pair of runs had shown no difference, and was wrong.

## What failed, and wrong guesses
- **That a collapse is fed by spools, retries and clocks.** We sampled the nodes of the collapsed Zen 3, without priorities, from 8 to 28 s. A node took only 3.5 steps in Python a second.
  Of the time of nodes that sent no signal, coding for the spool was 3%, starting its threads 4%, the timekeeper 4%, signatures 8% and the lab's microphone 12%.
  So there is no one loop to cut. The usual work is dearer, and the floor is simply above what that machine has. Some 900 threads were waiting uninterruptibly, probably for the disk.
- **Keeping a room on four cores** saved no processor time, and doubled the waits for a core.
- **`SCHED_IDLE`** made spares so late that talkers were found later, and the start lasted longer.
- **A higher load for 16 senders** left a settled room no time for a second look, as `tests/node/test_ladder.py` showed.
- **[Forgiving bursts](forgiven-bursts.patch).** A booting node prepared itself as a spare, and a room on a roomy machine climbed again sooner. The whole venue then gained 5.8 dB with 4.1% late, and the last room began after 14 s.
  More rooms were on dear steps when a fault struck. It is one run, so part of that may be chance, and then part of the 7.2 dB is too.

## What stands in the way
[The table's page](where-the-time-goes.md#what-stands-in-the-way-now) lists it. Also, a killed node needs a core to end, and the lab waits for that. In the collapse the faults came over a minute late.
