*Current.*

# Nodes log the plans, and heads their `active`

## The problem
A gateway that came back had to work out who had spoken meanwhile. Nodes helped by guessing what it would want: the streams that ended "unattended", and the moves of a side that was "the room".
They told these a fixed number of times and then forgot them. 24 bug pages came of that. Two were open: a node cannot know whether its side's plans will count ([G1](bugs/G1-A10-where-the-talker-was.md)),
nor by which term's date it is asked ([O313](bugs/O313-a-gateway-that-is-back-long-after-the-nodes.md)). And every fetched frame had an `active` of 0.5, so every stream claimed all of an outage's words.

## The choice
A node judges nothing. It logs every plan that it follows, in the segments of its spool, and a head adds a byte for each frame. The gateway asks for the logs, and one function says what is owed.
[docs/internals/live.md](../docs/internals/live.md#the-log-of-the-plans) has the rules. `UnattendedStreams`, `UnattendedMoves`, `Absence`, `Stays` and `Lifetime` are gone.

| Option | Verdict |
|---|---|
| Log whole plans with their coordinator's signature, and take one copy | Not built. A stolen node can sign a plan of its own, so one signed copy proves less than two nodes' word. Whole plans are also 3 to 6 kB a minute from each node. |
| **Log a stay for each change of a stream's reference or head, and ask every node** | About 40 bytes a change. Two nodes must agree. |
| Of two plans for one slot, the louder reference wins | Only in part. The tracker's scores are relative to the eight best nodes that it hears, and a side that is too small stops tracking. So a side of at most half the other's size is left out first. |
| Ask for old sound by its own time base and slot | Not built. Playout, mutes and the lease share one axis of slots, so the gateway would still convert by dates. |
| **Put the gateway's date into each request for such sound** | The node's arithmetic then has no state that can be stale, which was all of O313. |
| Drop `Progress.owed`, and find holes from the logs too | Not built. With the archive away and its disk empty, a successor knows only from the announcement what has been published. |
| Keep the heads' frames too | Not built. A late frame must be one microphone. |

So the code did not shrink: about 850 lines came and 650 went, and `playout/streams.py` is as long as it was. The talkers who are still in the plan keep their own path there.

## What it gains
Rooms of 12 nodes and 3 talkers with development voices, for 50 s on virtual time. The gateway is dead from 14 to 39 s. In the last two, six nodes are also cut off from 16 to 36 s.
Each cell has 419c8d74, and then this change. No frame was lost in any.

| Seed | `der` | `active_false_share` | `active_missed_share` | `fallback_loss_db` | `recovery_s` | Frames |
|---|---|---|---|---|---|---|
| 433001 | 90%, 8% | 89%, 4% | 1%, 1% | 0.4, 0.3 | 3.4, 4.8 | 2,081, 2,082 |
| 433002 | 77%, 10% | 89%, 5% | 1%, 1% | 0.3, 0.3 | 3.3, 3.2 | 2,203, 2,206 |
| 433003 | 95%, 5% | 91%, 19% | 1%, 19% | 0.2, 2.0 | 3.1, 3.2 | 2,122, 2,119 |
| 433012 | 82%, 11% | 88%, 7% | 3%, 2% | 0.6, 0.4 | 6.6, 7.0 | 2,255, 2,252 |
| 433013 | 82%, 11% | 94%, 25% | 6%, 0% | 2.5, 1.7 | 8.1, 7.3 | 2,288, 2,071 |

The fall of `der` is the heads' bytes alone: with the parent commit it is 89% in room 433003. The choice of microphone shows only in the split rooms, and two are too few to rank it.
In 433003 the plans did not change in the outage, and each stream was fetched from its own reference. But the checker gave one of those bare microphones to a louder neighbour, hence the 19% and the 2.0 dB.
In 433013 the checker found one ghost stream where it had found two. The slower recovery of 433001 was not traced. Captions were not measured.

A talker's erasure now takes the moments of an outage in which their head judged them to speak, as it does live. It used to take all of it.

## What went wrong on the way
- A node logged a plan from its `from_slot`. When a split healed, the losing side's nodes so voted for three seconds of the other side's past: 13% of a stubbed room's sound came from a poor node. A node now logs only the time in which it followed a plan.
- `unbegun_from_slot` moved on during a short blind spell. The old code had hidden that by going back to `needed_from_slot`, which lags in a jam. It now waits, and nodes still write nothing for a spell of under 20 s.
- A node took a stream for begun once `unbegun_from_slot` was past the slot in which it had heard of it. That is one slot before its birth, which is where a gateway holds that number (explorer seed 431130).
- A stream that was born before its coordinator had room time had slot 1 for its birth, and was sought 30 days back (431019). The parent commit had that too.

Explorer seeds 431000 to 431149 broke no promise at 419c8d74, and two here, which are the last two above. Splits 434000 to 434011 and lasting schedules 432000 to 432011 broke none.

## Stored spools
A segment has one new kind of record. The two that 0.3 wrote are read as stays, and its audio is as it was (`tests/node/test_plan_log.py`).

## Catching up

A stream that is fetched behind always waits for its lease, so the gateway polled without pause, and every live frame asked the keepers for an ack at once.
Those acks took 560 kbit/s, against 445 for the fetched sound. Now only polls and late frames are hurried while repairs use all the spare air.

| Seconds to catch up on a partition of 35 s, with eight talkers | 419c8d74 | Before | A ceiling of 3,600 kbit/s | Fewer acks |
|---|--:|--:|--:|--:|
| The test's seed | 24.5 | 25.5 | 24.25 | 19.0 |
| Seed 2 | 27.25 | 26.75 | | 19.75 |

On the first seed the last stream was live again after 10 s, where it had taken 7. That was not traced.
