*Current. Commit f312ac6 has its scripts in `benchmarks/`.*

# Trusting a node no further than need be

In 0.2 a room had one key. Whoever took any node could run a gateway with it, fetch the last minutes from the others, and
speak under any name; one datagram with the highest epoch or term stopped the room for good. Disks were plain, so a node
that was carried to another room copied its old room's speech into the new room's archive. And with no list of who
should be there, a room with 6 of 16 nodes dead showed "all is well". One thing mends all four: each station has its own
key, and the gateway signs a roster. [docs/internals/security.md](../docs/internals/security.md) says what a stolen node can still do.

## Proof of the sender

A room sends about 1,100 datagrams a second, some to 60 receivers. Here an Ed25519 check takes 108 µs, a signature 34, an
X25519 exchange 35, a keyed BLAKE2s 0.6, and opening a datagram with AES-GCM 0.5.

`benchmarks/authentication.py` runs each kind. These are 16 rooms of the tidy day (seeds 1000 to 1015, virtual time,
656f6a1), as the mean paired change from the room key alone, ± its standard error:

| | kbps | CPU of the run | median delay | `gain_db` | A stolen node can pose as |
|---|---|---|---|---|---|
| The room key alone | 2,341 | 114 s | 149.4 ms | 8.7 | anyone |
| One MAC, for the gateway | +49 ± 7 | +5% | +0.3 ± 0.4 | -0.3 ± 0.3 | any node, to the heads: so its sound gets into filtered frames |
| **A MAC for each listener** | +143 ± 13 | +6% | +2.2 ± 0.3 | -0.2 ± 0.2 | nobody |
| A signature on each | +508 ± 16 | +48% | +6.6 ± 0.7 | -0.7 ± 0.4 | nobody |

Sixteen rooms cannot tell the first three gains apart. The last three rows all sign what is for the whole room. That is cheap
because the signature covers the message and a two-second period, not the datagram: a heartbeat that repeats is checked once.

TESLA was not built. A receiver must hold a datagram until its key is disclosed, which is safe only after the longest
queue, 100 ms. The 250 ms do not have that to spare.

Beacons carry no proof. Signing 60 to 220 a second for 60 receivers would take 0.4 to 1.4 cores, and buy nothing: any node
may become the time master under its own name.

## No lasting harm

Proof does not help where a node may say the thing anyway. Each such number needed a bound that an honest room never meets.

- **Epochs.** We first meant to bound the jump from a station's own epoch. But a node that has just booted must jump to
  anywhere, and once poisoned it follows nobody. So half of the range is free to all, and beyond it a ceiling creeps up.
- **Room time.** The count that is ahead prevails, so it now runs out at 10⁹ s, and the room begins another.
- **The replay window** was itself a weapon: one unproven datagram with the highest count shut its supposed sender out.
  It is now kept in blocks that do not slide.
- **Recovery.** We had thought it safe once orders were signed. But a new gateway asks the nodes what the last one left
  with them, and believed any answer: in a test, a node that was not even a keeper had its own tone published as another's
  frames. Replica sets and versions now carry the gateway's MAC, for 10 bytes a version.
- **The rate correction** could be changed by one forged beacon as the master died. A change now needs a proven answer.

`benchmarks/liar.py` sends 100 random messages of each of 24 kinds, in two rooms, and found no crash and no lasting harm.
That is weak evidence: it had not found the last two above, which came from reading the code. `tests/trust` has each by name.

## Where the roster lives

| | Against it |
|---|---|
| At the proxy, or in the archive | A room would need them to take a node back, and live audio may depend only on nodes and a gateway. |
| Keys made by the gateway and copied to the nodes | 1,800 files by hand, which is what we had. |
| **Signed by the gateway, and held by every member** | 115 bytes a node on the radio at each change. |

Since members hold it, a gateway that comes back with an old roster or none takes the newer one from them, and a revoked
node stays out. A new room key needs no acknowledgements: everyone hears both keys for some seconds. Sending the roster
twice left a node deaf for a second in 1 of 8 tries at 10% loss, so it is sent five times. Enrolment has its own sockets, and the
lab does not run it: its 6 to 20 kbps for 60 nodes, by arithmetic, are in no figure.

A node's disk could be sealed to the gateway's public key, so that even its own key file would not open it. It could then
not read its log after a reboot without the gateway, which is when a new gateway needs it. We kept the simple way.

## Status

Any part of the gateway reports an alarm, which lapses unless it is repeated. Who should be there comes from the roster, and
who is there from what the gateway itself hears: the coordinator's list had died with the coordinator.
`benchmarks/alarms.py` (real processes, 16 nodes, one run) gives the time until the page's status, `/health` and `/metrics` all show a fault:

| Fault | Seconds |
|---|---|
| One node, or the coordinator and five more | 4.1 |
| Half the room cut off: degraded frames, then the missing nodes | 0.5, 4.1 |
| Every node | 3.2 |
| The gateway, dead or frozen | 0.5 |
| One archive server | 0.5 |
| Two stalled; and with a restart of the gateway | 2.0; 0.5 |
| 450 kbps and 10% loss | 1.0 |

Damage on an archive server shows only once the scrubber reaches it.
