# What the gateway and the lab cost

## The problem
A room must fit in about one core. At b0bde145 the gateway alone took 0.25 to 0.33, and the lab's relay 0.08 to 0.10.

**Method.** `lively` for 40 s as real processes, on four cores of a Xeon virtual machine whose load average was 30 to 50. Each figure is one run, and the same code varied by about 15%.
The nodes became cheaper meanwhile, so the room went from starved (700 datagrams a second) to healthy (1,150, with the clear signal). Later rows therefore do more work.

## Rooflines
These are estimates from counts, with unit costs that were not measured apart.

| The gateway, each second | Count | Each, µs | Cores |
|---|--:|--:|--:|
| Open and decode a datagram | 1,150 | 3 | 0.003 |
| Decode, hash, journal and send a frame, and its `saved` | 125 | 60 | 0.008 |
| Wake | 60 | 50 | 0.003 |
| Write and sync the journal | 16 | 300 | 0.005 |
| Store a segment on a server | 12 | 250 | 0.003 |
| **Floor** | | | **0.022** |

The relay's floor is its system calls: 700 wakes and some 2,000 packets, about 0.015.

## Each change
| Change | Cores before | After |
|---|--:|--:|
| The relay in C | 0.086 | 0.031 |
| A steady gateway gathers frames, and does its chores once a slot | 0.29 | 0.185 |
| Frequent messages go only to their users, and a sync wakes nobody. The native decoder came between these runs too. | 0.185 | 0.169 |
| The room is healthy and has the clear signal; a datagram is opened in one native call; a station's inbox is in C | 0.169 | 0.170 |
| The retention and the admitted slots are remembered; old clear frames are dropped without a copy | 0.170 | 0.158 |

The relay is at twice its floor. **The gateway is at seven times, where three was the aim.** The native inbox was not measured by itself: it left the gateway's profile, of which it had been 3%, and is still 2% of the nodes'.

## Gathering
The gateway used to do everything at each frame, ack, sync and timer. Now, while all is well, nothing routine wakes it. It looks for frames when they are usually there, and only chooses and replicates them.
Any trouble brings back the old way, so recovery is not slowed. Six talkers in a stubbed room on virtual time, 7,500 frames:

| | Steps a second, and whole ones | Delay at 50, 90, 99%, ms | Late |
|---|---|---|--:|
| Before | 380, 380 | 137, 158, 187 | 0 |
| Later looks at a fixed age of 174 ms | 115, 16 | 145, 175, 202 | 0 |
| At 174 and 190 | 106, 18 | 145, 175, 191 | 0 |
| At 174, 190 and 204 | 104, 17 | 145, 175, 204 | 2 |
| A stream waits up to 6 ms, until an age of 190 | 121, 17 | 145, 163, 194 | 6 |
| Up to 12 ms, until 190 | 113, 16 | 145, 167, 197 | 4 |
| **Up to 12 ms, until 180** | 112, 17 | 145, 166, 189 | 0 |
| Up to 12 ms, until 172 | 117, 17 | 145, 166, 192 | 0 |

One burst of loss makes six frames late, so the last two columns barely tell these apart, and the chosen row is the best of seven on the same seeds. The median costs 8 ms, and 99% probably a few.

A seeded test of a jam turned, and showed an older weakness. A head's frame waited 16 ms for the lease, became overdue, and its fallback took 0.7 s to fetch.
A used-up window is now renewed before its next frame comes. The worst wait over twelve seeds went from 0.73 s (0.54 without gathering) to 0.09.

## What is left
The profile is flat: 28% is Python for each message, 17% the chores, 12% the disk's two threads, 10% each client, 9% publishing and 9% the archive's client.
Coming near the floor needs a native receive buffer for signals, which are nearly all thrown away unread, and a journal that is written outside the interpreter. Neither was tried.

| The rest of the lab | Measured | Done |
|---|---|---|
| A node's radio, microphone, clock and logs | About 10% of the nodes' time. The largest parts are sending a packet (2.6%) and the microphone (2.9%). | The inbox only |
| The launcher and the fork server | 0.011 cores | Nothing |
| Starting a node | 19 ms, of which 16 derive the room's keys. That is before the metering begins. | Nothing |
| The recording client, fed 30 made-up rooms of eight streams | 0.22 cores, and 2.7 ms behind at 99% | Nothing |

## The fallback's deadline follows the way to the client only in part
A room of 12 nodes ran as real processes, with a delay line in front of the recorder, and a head paused for 0.15 s again and again. Four such runs shared the cores.

| Delay down and up, ms | Fallbacks that left at 205 to 241 ms | Their median age, ms | Late |
|---|--:|--:|--:|
| 0, 0 | 23 | 234 | 0 |
| 20, 20 | 29 | 230 | 19 |
| 20, 0 | 21 | 233 | 18 |
| 30, 30 | 25 | 232 | 23 |

The measurement works: the gateway saw round trips of 41 ms through the proxy, and a margin of 21 ms. But those fallbacks did not leave at 217 ms.
Two deadlines ignore the margin: a starved room's, at 224 ms, and that of a frame with a fragile end, at 226. Which of them these frames met was not traced.

Both now follow the margin, and so does a third: the 238 ms of a stream with no member's signal at hand. The table above was not measured again. A starved room is tested on virtual time.

## Two savings had a price
A steady gateway looks every few milliseconds, so a frame that came at 242 ms was too old when it was seen, and its fallback was late. A frame that is still missing at 228 ms now ends the steadiness.
Ending it at 240 ms changed nothing, since the frame was then already on its way. After 165 ms of deafness, at ten different moments, the oldest frame left at 244 ms.

Nodes read announcements later, which undid the lie in the tests of stolen witnesses. Those nodes now lie in every answer.
