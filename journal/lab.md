*Current.*

# The lab: one radio model, two kinds of time

## The problem
Quality is tuned, and faults are explored, on virtual time. The verdict comes from real processes. If the two differ in
what a station sees, the tuning is worthless. And 60 Python processes a room must get microsecond arrival stamps from a
host that runs them milliseconds late, without the lab's own cost drowning the product's.

## One model, which decides at once
`lab/channel.py` is pure. Given a datagram and the true time at which it was sent, it says who will get it and when.
The virtual world and the relay process both call it, and both put the result in the same `Inbox`. `lab/faults.py` is
shared the same way: a run differs only in what "kill" does.

So a datagram carries its true send time to the relay and its true arrival time from it. A late relay makes a station
hear late, as a busy radio driver would, but never changes a stamp. The other way, stamping at `recv`, would have put
the host's scheduling into room time: 2 to 4 ms at the 99th percentile below, against the 20 us that the design allows.

Loss is a two-state chain in continuous time, not a chain stepped for each datagram. With the latter, `burst_ms` would
mean something different to a head that hears 500 datagrams a second than to a spare that hears four.

## What the radio costs
Measured with a throwaway stub in place of the node, on the real driver, radio and relay: 61 stations, about 1,000
datagrams and 14,500 receptions a second, 10 s each, one run each. The host was a 32-core virtual machine with a load
of 15 to 35 from other work, so differences under 0.05 mean nothing. Figures are cores, the stub's own work included.

| Who is woken by what | Relay | Stations | All | Urgent arrival to step, p50 / p99 |
|---|---|---|---|---|
| Every datagram wakes its listeners (1 ms grid) | 0.25 | 2.00 | 2.26 | 0.6 / 1.4 ms |
| Beacons lazy, heads' signals urgent | 0.15 | 0.46 | 0.61 | 0.7 / 1.8 ms |
| The same on a 2 ms grid | 0.15 | 0.43 | 0.58 | 1.2 / 2.5 ms |
| The same on a 4 ms grid | 0.16 | 0.43 | 0.58 | 2.2 / 4.3 ms |
| Signals lazy too, as the nodes have it | 0.15 | 0.41 | 0.56 | 0.8 / 1.9 ms |
| **and random draws in bulk, stamps by a straight line** | 0.14 | 0.37 | **0.51** | 0.7 / 1.8 ms |
| and the relay looking every 4 ms, not 2, on a 2 ms grid | 0.12 | 0.37 | 0.50 | 1.2 / 2.7 ms |

Lazy topics are the whole win. Each station has two sockets and waits on only one. It tells the relay when it will
next step, and the relay sends the lazy datagrams just before then. Of the datagrams that a head listening lazily
should have had at a step, 0.4 to 1.1% came only at the next; on virtual time none do. The target was 0.5 cores, and this
just misses it.

**Wrong guess:** that the relay's 500 wake-ups a second were its cost, and a coarser tick would cure it. A bare sleep
costs 55 us, or 0.03 cores. The profile is flat: short stretches of Python on cold caches. A coarser grid only added
delay, so it stayed at 1 ms.

## What virtual time costs, and hides
In a profile of a 60-node room, stations took 75% of the run, the lab's microphones 5%, and the channel, inboxes,
agenda and logs about 8%; the rest was start-up.

Stations there compute in no time, and are never run late. So **delay figures from a virtual run are a floor**, and
only a real run can show a head that is too slow.

## Processes
Everything is forked from one preloaded parent that is a fresh interpreter, not from the launcher, which has threads,
an event loop and the room simulator. Each child asks the kernel for SIGKILL when its parent dies. A pipe that children
watch would not do: a paused node cannot notice anything. A station that dies by itself is reported and restarted after
a second, as a watchdog would, so that one bug shows as a crash and not as a mysteriously bad room.

CPU is counted only from the first sample to the last. Counting the idle seconds of boot and closing would flatter it.

**Wrong guess:** that two cores would carry the demo with 18 nodes and 3 talkers. That took 1.74 cores and half the
frames were degraded. A node that only sends cost 4.9% of a core at 17 steps a second, of which under a tenth was in the
kernel. The demo's smallest room is now 10 nodes and 2 talkers: 1.15 cores, and 2% degraded.

## Several machines
Each machine derives its share from the command line. Only two things cannot be derived: the starting time, and whom a
fault aimed at a role has hit. Those are published by the machine that decides them and read by the others, so no machine
takes orders, and one that restarts simply reads again.

Tried on three network namespaces with an MTU of 1,500, a room split over all three, and an archive server on each. One
was cut off and killed for 8 s, then started again. All frames were saved, 0.5% were late, and no IP packet was
fragmented. Clock offsets were known to about 0.5 ms there.

The first merge failed: a default of `25` and the same value read back as `25.0` gave a room two names in the cache.
