*Current.*

# The way through the proxy

## The problem

In a venue of 30 rooms, 85% of the late frames had left their gateway on time, and six times nearly every room stalled at once.
Frames were copied on the proxy's one event loop, with every room's orders, archive requests, captions and garbage collection.

All figures are from `benchmarks/proxy_delay.py`, for 8 s, with every part on the same three cores of a busy virtual machine.

## The roofline

A piece of sound needs one `recv` and one `send`. At 18,500 pieces a second, which is 300 rooms, the copier took 20 µs for each, and 16 of
those were in the kernel. So it is at 1.3 times its floor, and a loop in C could save a fifth at most. The delay was all queueing behind other work.

## Options

| Option | Why not, or why |
|---|---|
| Make each of the proxy's jobs cheaper | Tried, below. The next slow job would bring the stalls back. |
| A Python thread | It waits for the interpreter's lock, which the collector holds. |
| A native thread | It could not use Python's TLS sessions, and a real venue has TLS. |
| A server in front, through which every request passes | Each mute would depend on it, and the limits on strangers would be in two places. |
| A child process that shares the sockets | Chosen. It decides nothing. The proxy cuts a connection with `shutdown`, so a revocation needs no help from it. |

## Each change by itself

At 100 rooms. One run each, but for the first and last rows, which were run in turn.

| | Median, ms | 99%, ms | Cores: proxy + copier |
|---|--:|--:|--:|
| 419c8d74 | 0.1 to 0.5 | 71, 115, 75 | 0.50 |
| With orders as facts, before this work | 5.1 | 107 | 0.91 |
| Only the archive's connections kept open | 3.0 | 64 | 0.86 |
| Only the copier | 0.19 | 1.5 | 0.86 + 0.14 |
| No proxy in the way | 0.08 | 1.1 | |
| Both, with pacing, and one look at the archive where there were two | 0.2 | 1.0, 2.1, 0.9 | 0.71 + 0.14 |

**A wrong guess:** that new connections to the archive were most of the cost. The rest is spread over the NATS client, a new HTTP connection for
each exchange with a gateway, and SQLite. A proxy now takes more processor time than at 419c8d74, because of the orders' exchanges.

## 300 rooms

With the copier and kept connections, the proxy did not get 300 meetings open in 50 s. All rooms began their routine work together, so requests timed out and were repeated sooner.
A limit on the requests under way would let silent rooms hold up the others. So each job only waits for its turn to *begin* (`proxy/pacing.py`).
With that alone, all 300 were served, and the slowest order took 0.2 s. The proxy's own process is then at a full core, and asks less often than it means to.

The delay at 99% was then 8.6 and 11 ms, against 2.7 with no proxy in the way. That misses the aim of 5 ms. The three cores were nearly full, and the copier took 0.3 of one.

## Full servers

A proxy tried a refused sweep every second, and read the same pages each time. Its pauses now grow to 10 s, unless another erasure is ordered.

## What it costs

- One more process, of about 40 MB.
- With TLS, every request passes through the copier. One that hangs holds up mutes for 5 s, or until the client moves on. A flood of handshakes still shares the frames' loop, one to a round.
- A copier that outlived a hung proxy would enforce no revocation, so it ends after 10 s. Its first version only closed its sockets, which ends nothing while the proxy has them too.
