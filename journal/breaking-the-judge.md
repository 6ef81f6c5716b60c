*Current.*

# Breaking the judge, the sleeping twin and the short takeover

A tester who wrote none of it spent half an hour on [who leads](who-leads.md) and [what a twin costs](twin-cost.md), at 299a9f3b.
The rooms were real processes: eight nodes, two talkers, two gateways, two proxies and three archive servers, each on its own network. Up to eight clients recorded all that they got.

**A room had two cores or less, on a machine whose load was 70 to 170.** So the rooms were starved for most of the time. That tries the answers hard, and says nothing of how late a quiet room's frames are. Each row is one run.

## What broke

- [BJ1](bugs/BJ1-a-floor-that-rises-leaves-a-gap.md): live clients can get a gap for the last frame or two before a mute that meets a takeover. History has them. Its cause is older than these changes.

Nothing was shown to be worse than at 8fe20517.

## What held

| Tried | Result |
|---|---|
| Eleven stories of a freeze, kill, cut or split: with a mute or a close at that moment or just after, and two failures of leaders 1 to 4 s apart | No saved frame changed, no sound from after a confirmed mute was served, and no seam had a hole or repeated over 1 s. Of saved frames, history lacked two that the close had cut through, and one that its successor repeats. |
| Five closes, from 50 ms before a freeze or a kill to 0.5 s after it | Each export was whole, and its room track was as long as the meeting, within 0.2 s. |
| A close between two takeovers, 0.5 s apart | The meeting was withheld until a person would settle 0.3 s of it. |
| Four erasures, within 0.15 s of a freeze or a kill | All stood, and history had a gap for every saved frame that it lacked. Two exports were whole, and had nothing of that stream. The other two meetings were withheld for a doubt, so their room tracks were not read. |
| Both gateways stopped for a third of the time, and then whichever led, with mutes | No saved frame was lost or changed, and no muted sound was served. One talker's history lacked a frame, of a moment at which an unmute was still under way. |

On virtual time:

| A guess from reading | Result |
|---|---|
| In a large room, sketches come faster than a new leader scores them, so its room track never starts | Wrong. With 60, 120 and 240 nodes the queue was empty within 0.5 s. With 240, nodes wrote to their disks for a second. |
| A twin gives up room track that only its leader could not reach | Not shown. A leader that was cut off with three rebooted nodes of seven gave nothing up, and the track was whole. |

## Splits during the roll call

The leader was frozen, and 20 to 150 ms later the room was split for 2.6 s. The leader then woke with 2, 4 or 6 nodes, a proxy and one archive server.

| Of 12 splits | 8fe20517 | 299a9f3b |
|---|--:|--:|
| The twin took over quickly | 4 | 7 |
| It did so with only 2 nodes on its side | 0 | 0 |
| Both published, and over 1 s came twice | 5 | 6 |
| The longest repeat, s | 2.8 | 3.4 |

The repeats fit [TN3](bugs/TN3-a-starved-leader-goes-on-in-a-split.md), which a starved room brings out. One in each version followed a slow takeover, and was not traced. In both versions some clients got `saved` for repeated frames of which history gives only the successor's.

## A twin of 0.5.0

It had gone the slow way at two of three freezes of a new leader. So its decisions were logged, beside a new leader and beside one of 8fe20517.

| Freezes that it met the slow way | Leader of 299a9f3b | Leader of 8fe20517 |
|---|--:|--:|
| One room on two cores, in turn | 0 of 4 | 0 of 4 |
| Both rooms at once on those two cores | 2 of 6 | 2 of 5 |

In a first run, with no log and no comparison, it was 3 of 4.

**The cause is [TV3](bugs/TV2-a-hiccup-delays-the-next-takeover.md), in the old twin, and not the new leader.** In all four the room was starved, and the twin had itself overslept 0.27 to 0.48 s into the silence. It then began its wait again, which ended after or just at the 0.5 s for which it may act.
The new leader's beats were as regular as the old one's: the longest gap was 35 ms for both. A twin of 8fe20517 went the slow way on those cores too. Upgrading the standby ends it.

## Leads

- **A crowded machine still moves the room with no fault, by the cause `of no use`.** A leader that is starved or stalls calls itself deaf or unplugged, and `failover/standby.py` does not weigh that against the twin's own stalls. Which of the two it said was not logged.
  With both gateways stopped for a third of 50 s, 8fe20517 changed places once and 299a9f3b twice, side by side. On worse cores 299a9f3b did so eight times in 100 s, once as `unreached`. So "two gateways that stall alike stay where they are" needs cores to spare.
- After a close in a starved room, the meeting was `saving` for 30 to 85 s, with or without an erasure. Before the load rose it was under 5 s.
- A client that resumes with `from=` alone lacked 19 `saved` events and 7 plans after those splits. At 8fe20517 it lacked none, but it was cut off for most of that run.

## Not tried

A room of 60 as real processes, quiet cores, TLS, a lossy radio, and a takeover with the cause `late`. The sound itself was not compared: only its labels and digests.
