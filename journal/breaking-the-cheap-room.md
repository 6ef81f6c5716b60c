# Breaking the cheap room

A room became cheap by doing less: nodes leave their steps to a native routine, the gateway has a slower beat, readers take short cuts, and roles follow the hardware.
Each short cut supposes that something cannot change meanwhile. This review looked for what can, by reading, and then played small rooms. Its author wrote none of that code.

## What broke

| Bug | What was supposed |
|---|---|
| [V1](bugs/V1-a-routine-kept-the-old-room-key.md): a revoked node heard members for up to a second more | All news comes by the room's radio. A new key comes on another thread. |
| [V2](bugs/V2-verify-judged-another-copy.md): `verify` passed a frame that was not as saved | A frame and its `saved` are in one segment. A frame can be stored twice. |
| [V3](bugs/V3-a-mute-waited-for-the-chores.md): a mute left up to two slots late | Whatever is in a hurry wakes the gateway. An order over HTTP did not. |

V1 and V3 lie between a real process and its station, where the simulator has code of its own. That is the place to look first after the next short cut.

## What held

| Part | Trial | Result |
|---|---|---|
| The routine | A time master and a member, each through 3,000 routines of 8 slots | No nonce twice in 108,000 datagrams. Python's allocated blocks changed by under 20 in 1,000 routines. |
| The native link | 100,000 true datagrams, each cut short, with a bit flipped, or with a random body | None was accepted, and nothing crashed. |
| Real processes | Three runs of eight `micmesh node --stdin` and one with no microphone. 19 mutes in all, with a node frozen across one in each run. Two pipes stalled for 2 s, and one for good. | No frame with sound began in a mute. Only the node whose pipe stayed empty exited. |
| Odd rooms | 11 rooms of 50 s on virtual time: wired keepers with full, slow or hung disks, all nodes turning slow, one fast node, flapping wired nodes, a single microphone, a dead gateway | No frame was lost. The longest wait for a `saved` was 2.5 s, and the keepers changed at most 9 times. |
| The explorer | 114 new schedules. Half had check-ups without pause. The others put long faults and splits on Wi-Fi, with slow boards and nodes with no microphone. | No promise was broken. |
| The disk | 20,000 appends, with 5% of writes failing, 15% cut short and 10% of syncs failing | Each append that was called safe lay in synced bytes of a synced folder entry. Results came in order, and no file stayed open. |
| Orders | 92 new stories whose faults meet their orders, half with two proxies. Each of the gateway's remembered verdicts was held against a full one. | No breach, and no difference. |
| `doctor` | In the meeting of a real run, for 12 s, and then across mutes | 1 frame of 187 was degraded and 1 late, against none of 188 before it. It gave no levels. |

Of the real runs' 2,344 frames, two got no `saved`, both before V3 was fixed. One ended 45 ms into a mute that was slow to come, which is sound that must not be kept. The other was not examined.

## Wrong guesses

- **An office would swing for ever if the fittest node kept losing the race for it.** A wired node that was always 30 ms late never became coordinator. But the other gave way after 10, 20 and 40 s, and then not for 74 s more,
  since a new coordinator's first heartbeat knows of no fitter node, which doubles the wait. Each try leaves the room without one for about 2 s.
  A lone wired node with an unlucky turn still became time master, in both rooms tried.
- **The virtual desk's echo model would carry sound across a mute.** By reading: the gateway admits no signal of a mute, and the worker gives nothing for a slot that lacks its senders.

## Not tried

- A real sound card, `micmesh host`, and any real room of over nine nodes.
- Shedding on a truly full machine, and a check-up there. A node lends no routine during a check-up, so that costs CPU, which was not measured.
- The virtual desk's death or freeze beyond its own tests, and the ledger's batches on real servers. Those were only read.
