*Current.*

# The proxy resumes each client at the next gateway

[docs/internals/proxies.md](../docs/internals/proxies.md#the-splice) has the rules.

## The problem

A mirrored standby takes over when a frame is about 190 ms old, which leaves 60 ms to get it to every client. The proxy could not do that.

- It learnt of a takeover by asking each gateway for its term every 150 ms, and then waited for a file to be synced.
- It then cut every client off. One had to notice, pause for 100 ms, and shake hands by TLS with the proxy, which shook hands with the gateway.
- Every one of those polls, and every exchange of orders, was a new TLS connection: 15 a second for an idle room with a standby. No benchmark had a standby, or TLS to a gateway.

## The roofline

A takeover needs one message from the standby, one request to it, and its answer: three crossings of a wire, well under 1 ms in a venue. The rest is Python.
A calm room needs no handshake at all. It needs one exchange of orders a second with each gateway, since listening needs a fresh word.

## Options for the splice

| Option | Why, or why not |
|---|---|
| A standing second feed from the twin for each client, of which the last 2 s are held. It was the prototype. | It costs no time at the takeover. But it doubles the copier's and the gateways' traffic, works only with a twin that is in step, and needs its own proof that two feeds join with no hole. Not built again. |
| One feed for each room, which the proxy hands out | Each client has its own limits of history, pacing and `late`. The proxy would become a second gateway. Not built. |
| Move a client to the twin whenever its feed pauses | It would hide the standby's 40 ms of waiting too. But it would flap on a busy host, and a twin that is not ready is silent. Not built. |
| **Resume for the client** | Chosen. The gateway already promises a resumed client no hole and no repeat, and judges each frame against the orders. It works with a cold standby too, and costs nothing on the wire while all is calm. |

The copier follows the client's place with the Python client's own `Progress`. It resumes with only the parameters that the client itself uses. A client that gives no `epoch=` must go on being sent its plans among its frames, since it may later resume by itself, at another proxy.

Plain PCM has no places. So the proxy asks for it with labels, and takes them off. A node's signal is not spliced: it is live only, and a silent skip would hide a hole.

A lone gateway's clients are not spliced either. Their bytes are copied unread, as before.

## Options for hearing of a takeover

| Option | Why, or why not |
|---|---|
| Poll on a kept connection | It ends the handshakes, but 100 rooms are 1,300 requests a second, and a takeover still waits 75 ms on average. |
| A request that waits for a change | A twin could not ask whether a proxy reaches it just now. |
| **A WebSocket to each gateway** | Chosen. A plain request still comes first, since only a refused connection proves that a gateway is down. |

The proxy no longer waits for its file before it follows a new leader. The file guards against going back to an earlier gateway, and that one refuses a client which has had a later one's frames.

## What it gains, and costs

`python -m benchmarks.proxy_delay ROOMS --venue` on a quiet AMD EPYC with 32 cores: TLS to clients and gateways, standbys, and two proxies with a listener for each room at each. Three runs of each, in turn. The delay includes the benchmark's own.

| | Rooms | Delay at 50%, ms | At 99% | Cores: proxy + copier | All rooms taken over at once: median and worst splice, ms |
|---|--:|--:|--:|--:|--:|
| e3442674 | 30 | 0.7 to 0.9 | 9.2 to 17.9 | 1.0 + 0.15 | every client is closed |
| 2ae2e1e0 | 30 | 0.5 to 0.6 | 2.0 to 2.3 | 0.3 + 0.3 | 21 to 27, and 31 to 39 |
| 2ae2e1e0 | 100 | 1.2 and 2.8 | **15.6 and 17.0** | 1.0 + 0.9 | 92 and 60; **677 and 370** |

The third run of 100 rooms gave no result within its 70 s, which was not traced.
Kept connections are what freed the proxy's own process. The splice is what doubled the copier's work, since it reads every message's labels. That takes 21 µs for four messages in a loop, and seems to take about 80 in the venue.

**The bar of 100 rooms under 5 ms was missed** at that commit, because both processes were full.
A proxy now starts one copier for each 35 rooms, which should give each the load of the row of 30. **That has not been measured.** The proxy's own process is still full at 100 rooms, and it is on a splice's path. Most of its work is asking the archive and the gateways every second.

As real processes with a twin, a room of 8 nodes and 2 talkers went through 12 takeovers, by kills, pauses and restarts. Four clients with one connection each were never cut off, and had no frame out of turn.
The lab's recorder had no late frame among those captured after a fault. Two of the three pauses each made 2 frames late that were already under way.

| From the twin's announcement, on three busy cores with 6 clients | ms |
|---|--:|
| The proxies have sent every client's request | 4 to 12 |
| The gateway has opened every feed | 24 to 73 |

**What stands in the way** is the gateway: a resume costs it about 3 ms for each client, while it is at its busiest. So a room with dozens of direct clients will have some late frames at a takeover, which a standing second feed would not.
A tester put 100 plain listeners on one room, on five busy cores, which nearly filled the leader's core. One loss of power was followed by two takeovers with no fault, and a later handover closed all 100. Half their frames were late, and none was wrong.

## Wrong guesses, and what was not found

- *A resume repeats only links, ends and the last plan.* A client with no `epoch=` was also sent an `earlier_groups` for a plan that it had had. The copier now remembers the last 64.
- *A fresh client can be resumed with `from=` alone.* A tester found that 6 of about 40 were then sent old meetings' streams, which the new gateway had rescued again: that is [LJ1](bugs/LJ1-a-late-joiner-got-an-earlier-stream.md). The proxy now asks when such a client joined, with `proxy_since=`, and resumes it with `since=`.
- *Telling both gateways is enough for a stop.* A close first asks the leader which meeting is current, and waited 0.7 s for a frozen one. A telling now moves to the successor at the takeover.
- *A client's ping needs no care.* Some libraries wait for the very pong, and close 20 s later. The last unanswered ping goes to the next gateway.
- A report said that clients which reconnect every 1 to 6 s stall for 10 s or more after a takeover. **It was not reproduced.** `benchmarks/listeners.py` ran 15 such clients, of three kinds of query, through eight takeovers by a cold standby, with keepers and archive servers failing beside them.
  The longest silence was 5.8 s, for a client that was itself away for up to 2 s. Clients that stayed were silent for up to 3.9 s, and none of them was cut off. The rooms had 8 and 10 nodes.
