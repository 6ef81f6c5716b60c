*Current.*

# A twin takes over only if it would do better

## The problem

A twin judged only its leader. So a fault of its own, or of both, moved the room:

| Fault | What happened |
|---|---|
| No node hears either gateway ([TN7](bugs/TN7-a-twin-that-is-no-better-takes-over.md)) | 20 s of silence, where a lone leader has 0.1 s |
| No node hears the twin ([TN4](bugs/TN4-a-twin-that-nobody-hears-is-ready.md)) | It was `ready`, and gave nothing when it led |
| The twin's cable blips ([TN2](bugs/TN2-a-blip-of-the-standbys-cable.md)) | A takeover and late frames, in 3 of 13 cuts |
| Both gateways stall ([TW2](bugs/TW2-takeovers-on-a-busy-host.md)) | A takeover as they woke |

## The rule

Each fault of the leader is weighed against the same part of the twin. `twin/succession.py` gathers one `Evidence`, and `twin/judge.py` gives the verdict in one pure function.

| The leader | The twin must show |
|---|---|
| Is silent on the wire | A prompt pong to a ping from early in that silence, and a silence longer than its own stalls |
| Has lost the nodes, or says that it is of no use | That a node answered it while the leader was still out of touch |
| Has left | Only that it hears most nodes. Any gateway is better than none. |

The slow way keeps its own code, but counts only the time in which the standby was awake, and against a living leader only the time in which nodes heard it.
The majorities, and the start, are still decided apart.

## How a twin learns that it is heard

These are counted, and not measured.

| Option | Datagrams a second, with 60 nodes | Against it |
|---|--:|---|
| All nodes, every 2 s | 30 | The answers come in one burst, ahead of a slot's signals. A fault shows only after seconds. |
| All nodes, only before a takeover | 0 | `ready` stays untrue. |
| **One node after another, four times a second** | 8 | It proves two nodes, which a lease needs, and not most. |

It asks faster while answers are missing. A node of 0.5.0 answers too, since it is the old roll call, sent to its inbox.

## Wrong guesses

- Inheriting the leave to use the archive is not enough. An unheard twin that lost one frame then stood still for 4.2 s, since it began anew the wait for a standby to relieve it. It now counts from its own unanswered questions, and stands still for about 1 s, as a lone leader does.
- An answer alone proves too little. When a fault of both radios ends, the twin may be answered a moment before the leader is. So the leader must still be cut off 0.1 s later.
- To begin the count anew after each sleep would let a standby that keeps freezing never replace a dead leader. It leaves the sleep out instead.

## What it cost

The stories of `benchmarks/twins.py` were played with a twin, on seeds 1 to 4, before and after. A power cut, a SIGTERM, a freeze, a cut of the radio either way and three splits made 3 frames late before, and none after. Each had as many takeovers as before.
`micmesh explore --twins` broke no promise in 140 fresh schedules, from the seeds 910000 and 920000.

By its rules, a real failure is now met later in three cases:

- A twin that has just stalled for 30 to 250 ms waits four times that, up to 375 ms. That fades within some seconds.
- A leader that has lost its cable, while no proxy answers within 0.15 s, is replaced the slow way.
- A standby that was frozen adds that time to its wait of 1.2 s.

Needless takeovers in a whole venue on busy hosts (SD5) were not measured again. The first stall of a leader whose twin has had none still moves the room.
