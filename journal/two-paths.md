*Current.* It replaces the moving of live connections in [proxies.md](proxies.md).

# A client reads two proxies at once

## The problem

A client stayed with one proxy until that failed. As real processes in `lively`, a killed proxy made 62 to 64 frames late, and a frozen one 224 to 304.

## The roofline

A frame reaches a client about 140 to 190 ms after its capture, and is late at 250. So a failure must be noticed, and the client resumed, within about 60 ms. Frames come 64 ms apart, so no silence that short is evidence.
No timeout can do it. With a second copy already on its way, the cost is no time and twice the traffic: at most 2.5 Mbps more for eight talkers.

## Options

| Option | Why, or why not |
|---|---|
| Shorter timeouts, and a spare connection | See above. |
| Two independent readers, and a set of the events seen | They may begin a stream at different frames, so a `saved` or a frame can fall between them. The set also hides a server that repeats itself, and the lab's recorder must see that. |
| **One place, from which both connections resume** | Chosen, after SMPTE ST 2022-7. |

Each connection also keeps a place of its own. An event is a copy only if the client has had it and that connection has not, so one server's repeat or hole still shows.
A connection that cannot be merged resumes from the client's place. That one remedy covers a second `joined`, a stream that it begins later than the other did, and frames of a gateway that has been replaced.

Live connections no longer use pings to choose a proxy, nor a shorter heartbeat. Requests still do: an order must go to one proxy first.

## What it does not cover

- The two copies of one frame are not compared. The second is dropped unread.
- A page's captions, and Ogg and WebRTC from a proxy, come from that one proxy. Captions are changes to a text, with no numbers to merge by.
- A program that is not built on `micmesh.client` has one path, unless it does the same.

## What it gains

| | Before | With two paths |
|---|--:|--:|
| A frozen proxy, until the last of 12 clients has a frame that was captured after it (`tests.proxy.losing_a_proxy freeze`, one run) | 2.0 s | 0.16 s, which is a frame's usual delay |

In one lab run, the first proxy was killed, paused or restarted 18 times. In the second after each fault, the slowest frame took 7 to 70 ms from the gateway to the recorder.
That room was starved throughout, on two busy cores, and in its first half made up to 81 frames late in 8 s. So the run does not show the bar of no late frame in 20 faults: 8 of its last 9 faults had none. `lively` was not run.
