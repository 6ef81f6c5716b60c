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

## A second pass
At cc0e9a8e the gateway still made 237,000 Python calls a second in `lively`. It stepped only about five times a slot, so the guess that wakes were the cost was wrong: most of its 600 are its disk's threads, and preemptions.

Each row adds one change. The figures are of a stubbed room of 24 nodes and 8 talkers on virtual time, for 6 s, and count the calls of the gateway's core alone.

| Change | Calls a second | Publications a second | Delay at 50 and 99%, ms | `saved` at 50 and 99%, s |
|---|--:|--:|---|---|
| Before | 155,000 | 32 | 145, 183 | 0.47, 0.67 |
| A datagram goes through only the calls that its kind needs, and a keeper's report is read only for its news | 115,000 | 32 | the same | the same |
| A frame is judged, hashed and looked for once | 98,000 | 32 | the same | the same |
| A slot's frames are published together, and the chores are done in every second slot | 85,000 | 19 | 159, 184 | 0.47, 0.66 |
| Frames that keepers have are stored at every second announcement | 88,000 | 20 | 159, 205 | 0.60, 0.87 |

The 99% of so short a run is one slot. The last change, and three more, save outside the core. They were seen in profiles of real processes, and were not timed apart:

| Change | Before | After |
|---|--:|--:|
| Storing less often: segments a second | 4 | 2 |
| One write for a client's whole run: writes a second | 257 | about 20 |
| Plain locks and descriptors for the disk, with fewer publications: cores of its threads | 0.027 | 0.012 |
| A request to the archive needs one task less | no figure | |

As real processes, `lively` now makes 127,000 calls a second, and **its gateway takes 0.146 of a core where it took 0.233**. That is one run each, on three cores of a busy machine, in which the unchanged relay took 0.038 and 0.037.
The earlier run had shed a head and was being sampled, and the nodes changed between them too. **It is still over five times the floor, where three was the aim.** The door and the recorder hardly changed.

A starved gateway now skips the steps in which no frame is due: 30 a second instead of 60. That saved nothing that could be measured, since the work only moves to the other steps.
With three rooms of `venue-1800` on three cores it took 0.167 before, and 0.159 and 0.166 after, while a spare's unchanged work went from 4.4 thousandths to 5.4 and 5.8. Other processes preempt it 240 times a second.

The profile is flat again: a fifth is opening and filing datagrams, a sixth each the chores and the archive's client, and a tenth each choosing, publishing and one client.

| Not built | Why |
|---|---|
| Hearing only the references' signals | It would save about 6%. A fallback would have no second choice, and the virtual desk needs them all. |
| Opening a signal only when it is needed | A datagram's kind is sealed, and liveness would rest on unproven senders. |
| The journal's threads in C | They are 8% now, most of it the kernel's sync. |
| Choosing, publishing and replicating in C | It is what three times the floor would take, and it would put decisions outside Python. |

## Wrong answers under overload
`venue-1800` broke the promises of order 1,380 times and that of 1 dB 860 times, and ran 16 s behind. Three of its rooms were run five times for 45 s, on two or three cores.

| What | Found | Done |
|---|---|---|
| Misses of 1 dB | 1, 0 and 24 in the runs that filtered. The 24 lay in the 2 s after a head came back. Two streams had been bare microphones, and so carried a talker whom the starved tracker had yet to find. The head muted that talker between the fallbacks. | In a starved room, a stream whose head has missed a third of the last 3 s keeps its bare microphone where the head hears no speech. That buys the misses with degraded frames and leak. |
| Order | No run showed it. Such a frame left its gateway on time, and waited in the proxy or the recorder. In the venue those needed 0.31 and 0.38 of a core, at the priority of one room's gateway. | The lab now puts them first, and they get a tenth as many writes. That this was the cause is a guess. |
| Seconds behind | At 0.65 of a core a room, the first streams began after 12 s or more, and their past was then fetched. | Nothing in the gateway. |
| `saved_never_said`, 1,254 times in one such run | Keepers went seconds without a sync. A keeper that is silent for 0.7 s may have been wiped, so its copies were made again, on others that were as late. The archive had every frame. | Nothing. The wait is bound by a keeper's quarantine. |
