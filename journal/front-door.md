*Current. Commit f312ac6 has its script in `benchmarks/`.*

# The front door, resuming, and the recorder

All figures are from one 32-core machine that other jobs kept at a load of 12 to 40, so tails vary by 3x between runs.

## One address for thirty gateways

Gateways are separate processes that get killed and frozen, but clients are given one address. Whatever stands between
spends some of the last 20 ms of the 250. `python -m benchmarks.front_door` sends 30 scripted rooms of 8 streams (3,750
frames and as many `saved` events a second) to the recorder, for 12 s. Three interleaved rounds; delay is from
`emitted_at` to `received_at`, and includes the script's own work on a room's eight frames.

| Door | Its cores | Delay p50, ms | Delay p99, ms |
|---|---|---|---|
| **Read the request's head, then copy bytes** | 0.046, 0.052, 0.037 | 1.5, 1.5, 2.7 | 6.7, 8.6, 14.8 |
| End each WebSocket, and pass messages on | 0.100, 0.106, 0.092 | 2.4, 2.5, 5.8 | 12.2, 15.0, 27.2 |
| Redirect to the gateway | 0, 0, - | 1.3, 3.2, - | 7.8, 30.1, - |

(The redirect's third round recorded no frame, and I did not find out why.) The losers are `benchmarks/alternatives.py`
in 0f7fd3a. Copying bytes cannot be told from having no door, at half the proxy's CPU. It also leaves pings, close
reasons and back pressure between client and gateway, so the door keeps no state and a frozen room holds up no other.
A redirect is free, but a browser's WebSocket does not follow one, and every gateway would face the clients' network.
The price of copying is that a connection is routed once, so every HTTP answer closes its connection.

## The recorder writes from a thread

Its `received_at` decides whether a frame was on time, so its own work must not show there. I expected a thread to be
worse, because of the interpreter's lock. It is not: the FLAC encoder lets go of the lock. Same benchmark:

| Recorder | Its cores | Delay p50, ms | Delay p99, ms |
|---|---|---|---|
| **Stamp, and write from a thread ten times a second** | 0.20, 0.23, 0.17 | 1.5, 1.5, 2.7 | 6.7, 8.6, 14.8 |
| Write each event as it comes | 0.17, 0.16, 0.17 | 2.5, 4.8, 4.8 | 35, 30, 44 |

Single frames took up to 154 ms in earlier runs of the chosen design; I did not separate that from the machine's load.
In a real room of 60 nodes with the page open, emission to receipt was 1.5 ms at the median and 4.0 ms at p99.

## Resuming

Clients have no queues. The gateway keeps one list of the last minute's events, and each client reads it from its own
position, so a slow one costs no memory and is simply dropped when it stalls or falls off the end. Anything older, or
from over 12 s before this gateway started, is read from the archive. The two overlap, and a cursor lets through only what the
client lacks.

The hard part is that `from=` names only frames, while the client is also owed the `saved`, `groups` and `end` that it
missed, and sending an old `groups` again would make an epoch go down.

- My first design placed the client by the order of events. That is wrong: frames are published at once but notices only
  when the archive has them, so the archive's order is not the order in which anyone was told. The client is placed by
  time instead: the `emitted_at` of the last frame that it has.
- To cover an archive that answered late, I first sent the last 15 s of `saved` again. That is both wasteful and not
  enough. Only one batch is ever in flight, so reading from one batch further back is exact.
- A seeded test (six absences each, random cuts in mid-delivery, restarts) found that a client which stops naming a
  stream once it has ended could be sent that stream again. 900 such histories now pass; 36 run with the tests.
- Real processes found what the script had not: a client that left before the room's first frame has nothing to put in
  `from=`, and was sent the early plans again, so its epochs went 1, 3, 1, 3. It now gets only the last of them.
- At first a new gateway's list began empty, so every client of its predecessor needed the archive, and waited 1.5 s or more
  if a server was frozen. Sending frames ahead of the missed notices was the first cure, and a bad one: it waited for the
  timeout first, and a client that left again was taken to have had those notices. Now a gateway reads the last 48
  batches as part of taking its term, when the archive has just answered, and there is no second path. It does not
  [wait long for them](replaced/gateway-failover.md#why-a-gateway-does-not-start-without-the-archive).
- `from=` can place a client between two plans only if a frame lies between them. The gateway saw to that unless frames
  had stopped for a second, which they do when it cannot be heard. It now does so while any stream is open.

Four clients written from the wire format alone then followed a real room through two gateway kills with an empty disk, a
5 s pause and the death of an archive server. One reconnected 82 times and one stayed away for 75 s. All four had the
same 10,313 frames once each and in order, and every `saved`, `groups` and `end`.

One doubt remains for a client that sends only `from=`. If two plans are published at the very moment of its leaving,
the gateway cannot know whether it had both, and sends both. `epoch=` and `saved=` remove the doubt; our client sends them.

## The gateway's loop

The core is stepped straight from the event loop's callbacks. In a real room its timers fired 0.6 ms late at the median
and 5 ms at p99 (at a load of 40), and the longest garbage collection in 90 s took 4.7 ms. With five clients, one of
them reconnecting every second, sampling put about 0.03 of a core in writing to sockets and 0.01 in the event list.

The kernel would buffer megabytes for a stuck client, twice over through the door, so both cap their socket buffers.

## Malformed requests

Mutating valid requests found two ways to get status 500 out of the WebSocket handshake, both by a byte that is not
ASCII. Neither stopped the server; both are now a 400.
Then 1,000,000 mutated requests (`fuzz` in tests/gateway/test_live_api.py, 50 seeds), half at the door and half at a
gateway, brought no 500 and no logged error, and a client that followed the room meanwhile got every frame unchanged.
