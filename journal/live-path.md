*Current, but for takeover and recovery, which [one-author.md](one-author.md) has replaced. Commit f312ac6 has its scripts in `benchmarks/`.*

# Live audio from nodes and one gateway alone

## The problem
Version 0.2 survived short, dense faults, and failed on long ones and on unlike pairs. One dead battery made any
unrecorded moment stall a room for 125 s. A gateway could not start while the archive was stalled, and had no standby. An
absence of over two minutes lost audio. Power cuts lost frames that clients had heard. Fallbacks were 2.4 dB under the best
living microphone, and nodes that rebooted on a thin radio ended up 14 ms apart.
[docs/internals/live.md](../docs/internals/live.md) describes the result; this page has the choices.

## Choices
**`late` at the socket, and no watermark.** [gateway-failover.md](replaced/gateway-failover.md) shows that no successor can know
whether a replicated frame was published. The watermark in shared memory hid that on one machine only. A mark outside the
digest needs no such knowledge, so the watermark has gone.

**Starting without the archive.** That page also argues that the keepers cannot replace the archive, since the set of
keepers changes without their consent. It is right, and there were three ways round it.

| Option | Why, or why not |
|---|---|
| Always go on under new ids | Always safe, but every filter starts again whenever a gateway restarts during a stall. Kept as the last resort. |
| Have a majority of nodes agree to each change of keepers | Safe, but a room cut in half would stop, which is far likelier than what it prevents. Not built. |
| **Go on under the same ids if most nodes remember a gateway** | Wrong only if the last leader had just the other nodes while the archive is away too. That is detected when the archive returns, and a test stages it. |

Recovering everything before going live would have kept a room silent for minutes after a long stall. So a gateway
recovers each stream's last second, and the rest later. The first fetch loop worked out what it lacked anew in each round, and
asked one keeper: a three-minute backlog was saved in 100 s. With one small request in flight to each keeper it takes 50,
of which 15 are the stall itself.

**Power cuts.** Keepers could sync before they acknowledge, but that is some 50 syncs a second on a battery node's flash,
on the audio path. The gateway has mains power, and its sync fits inside the keepers' round trip. In one pair of real runs
of `lively` (50 s, 8 cores), with and without the journal, the median delay was 158.7 and 158.1 ms, and the gateway took 0.20
and 0.15 of a core. One pair shows only that the cost is small.

**Waiting for a silent node.** A dead node and one that is cut off look alike. Waiting stalls the room, and not waiting
calls recorded audio `lost`. Detaching the stream does neither: the talker goes on under a new id while the old stream waits
its 120 s. The same mechanism makes a room live within a second of a 30-minute absence, where fetching in order takes minutes.

**The spool.** Writing all audio all the time would cost every node processor time and flash, and leave speech on 60
disks. Nodes write only what the gateway has not passed, so in a healthy room they write nothing.

**Fallbacks**, on `fallbacks.toml`, virtual time. Each row is one version of the code, and the tracker changed before the last.

| | Seeds | `fallback_loss_db`, mean (range) |
|---|---|---|
| The group in order, then the lowest number (0.2) | 1 | 2.4 |
| The reference, then the coordinator's ranking | 5 | 0.97 (0.61 to 1.19) |
| And no microphone that three better senders outrank | 8 | 1.26 (0.44 to 2.17) |
| None that five better nodes within reach outrank; the ranking first once a head keeps failing | 8 | 0.94 (0.76 to 1.10) |

The middle rule did nothing, since under heavy loss few nodes seem to be sending. Much of what is left comes from partitions,
in which the best living microphone is on the other side.

**Room time behind a queue.** The master took half of a queued round trip for the radio's delay, and a new follower took the
draining of the queue for drift, of up to 475 ppm. Now the master waits a queue out, and a follower that has had to wait starts
its filter again. On `benchmarks/thin_radio_clocks.py`, 10 to 19% of the readings were over 2 ms out (three seeds). With the
mend, five of six seeds had none; the sixth had 4%, from a tolerance that grew with each try, which was then removed. Nodes have room
time for about 70% of the run, where they had it for 77%.

## Wrong guesses
- *A term can be the Unix time in seconds.* Two starts in one second, with the archive away, put the later one below the
  earlier. The explorer found it within 40 schedules.
- *Keepers are spare nodes.* Once every node of a small room sends, the coordinator could be a keeper. In `storm` it died with
  another keeper and the gateway's disk, and 11 frames changed. Keepers now avoid the coordinator, and then the heads.
- *The gateway never writes to a disk.* Its event loop makes the disk's wake-up pipe non-blocking, and a race there crashed it.

## Figures
At d82af61, on `scenarios/faults` with their own seeds and LibriSpeech. V is virtual time, and R real processes on a quiet
machine. Every run has `saved_share` 1 and no broken promise, unless it says otherwise.

| Scenario | `recovery_s` | |
|---|---|---|
| blackout; blackout-one-dead | 8.1; 10.8 (V) | Only the blackout itself is `lost`. In 0.2 the second took 146 s. |
| gateway-away-one-dead | 11.7 (V) | Nothing is lost, where 0.2 lost 6,141 frames. |
| stall-and-restart | 0.4 (V), 0.5 (R) | The same streams go on. |
| power-cuts | 1.8 (V), 1.9 (R) | |
| storm | 2.8 (V), 3.8 (R) | Of six more seeds, one missed the 1 dB promise 25 times. |
| thin-radio | 6.1 (V) | |
| gateway-gone | never | `check` exits 1, as it should. |
| gateway-gone-standby | 1.2 (V), 1.4 (R) | The same streams go on. An earlier real run took 2.5 s. |
| fallbacks | 2.5 (V) | `fallback_loss_db` 0.75, and one miss of the 1 dB promise. |

With `benchmarks/long_outages.py` (8 nodes, 3 talkers, stubbed sound), no frame was lost, changed or left out of the archive:

| | Live again after | All saved after |
|---|---|---|
| One battery dead, and the gateway away for 30 minutes | 0.5 s, under new ids | 161 s |
| The archive stalled for 30 minutes, and the gateway restarted with an empty disk (8895698) | 0.5 s, under the same ids | 22 minutes |
| 40 power cuts of the gateway and every node (8895698) | 7.6 s after the last | within 20 s |

After a stall of 20 minutes the backlog was nearly saved in 4. Why 30 take so much longer has not been traced; the keepers'
logs are full by then.

`micmesh explore` broke no promise in 500 schedules from seed 9000, nor in 300 from 11000 at 47011c1.

**Not mended.** On two of seven other seeds of `thin-radio`, and one of `fallbacks`, one to three degraded frames failed to match
their microphone, in earlier code. The one that was traced was a fricative coded at the coarsest step: 14.7 dB at its true time, against a limit of
13, and 8 dB at the time that the checker found. The coarsest step leaves too little margin.
