# Stops that hold

Current. Microphones came on after a stop that every node had confirmed. It took a start from beyond a split ([HO5](bugs/HO5-an-older-unmute-after-a-confirmed-stop.md)), or only a full disk and a restart ([NS1](bugs/NS1-a-full-disk-undid-a-stop.md)).
Two rounds of fixes had sorted crossed orders by their ages, which are only lower bounds. Each moved the fault: [YO2](bugs/YO2-an-earlier-stop-muted-a-later-meeting.md), [ZL1](bugs/ZL1-a-standing-close-closes-a-later-meeting.md), [OR15](bugs/OR15-a-close-misses-an-opening-of-just-before.md).
[The internals](../docs/internals/orders.md#a-stop-holds-until-a-start-has-lifted-it) give the rule that replaced them.

## Why the rule holds

Take a person's stop that every node has confirmed, and that came after every start. No start has seen it, and no start's floor lies after its ceiling, so nothing lifts it. Every node has it on its disk, and so none listens.
A stop that any start has lifted is not the last word. So one lifting is enough for good, and a node that was off for a month needs no chain of later orders.

A model of two sides, two nodes and four orders, with lost messages and reboots, was searched whole. The rule held in all 1.27 million states. Without the disk, or with a stop that holds only its own meeting, it broke in five steps. The model has no floors, and is not the code.

## Options

| Option | Outcome |
|---|---|
| The node stores its last stop and hands it over, and the proxy decides by the ages | A prototype, which passed the four expected failures. By reading, the proxy yields only for a start that it gave itself and that no leader has placed. So a restart of that proxy brings the bug back. `test_no_older_opening_undoes_a_confirmed_mute_whoever_restarts` has those cases. |
| Each start's version vector covers the whole room, and the node checks that itself | Not built. It grows with each start of a proxy, and goes on the air with each order. Old orders lack it. |
| A new field of `Listen` | Not built. A fact's id is the hash of its encoding, so every stored floor would lose its order. |
| Any stop that no start has seen mutes the room | Not built. A late copy of an old stop, or an upgrade, would mute a running meeting. Only a stop that a node holds counts. |
| Only the refusing node stays off | Not built. After a confirmed stop that is every node, and the page would say "Listening". |
| **A note in the start's document lifts the stop, and the node waits for that word** | Chosen. The note travels with the start, and needs no new kind of fact. |

It deleted the start by "a standby and the archive", the node's trust in the leader that stopped it, the voiding of a proxy's word by an overheard stop, and the youngest stop among the carried facts.

The rule for who takes a start is not needed for safety. It keeps a person from being told "open" by a gateway that hears few nodes, and it keeps `latest` from meaning the wrong meeting.

## A full disk

| Option | Outcome |
|---|---|
| A failed write renames a stamp file, and a proxy that finds that mark mutes the open meeting | A prototype. The room stayed silent in 2 of 2 runs. But a close came back as a mute, with 5 to 6 s in doubt. |
| Give up a reserve, and let SQLite write | Not built. Whatever fills the disk takes that room first, as it takes the archive's. |
| **Write in place, in a file that was set aside** | Chosen. On a real host, three closes and three mutes were answered 200 and confirmed. Each held across a restart on the full disk, with no doubt. |

## A close just after a boot

The floor of such a close lay up to 1.1 s before the last saved frame ([NS3](bugs/NS3-a-close-after-a-boot-put-earlier-sound-in-doubt.md)).

| Option | Outcome |
|---|---|
| Add the new boot's uptime to every stored age | Not built. A folder that is moved to a running machine looks like a reboot, and ages destroy sound. |
| Raise the floor to the newest frame that a server stored in an earlier boot | Not built. It needs each frame's boot, and fails for frames that only the gateway's journal has. |
| **Add at most 5 s, and only to the floors of new orders** | Chosen. A wrong witness can then make a floor late by a few seconds, and only for a stop that comes within 5 s of the proxy's last write. On real processes, 0 of 4 power cuts left a doubt, where 4 of 5 had. |

The 5 s were first added for a folder that had been copied to another machine too. A copy proves no reboot, so it now gets none.

## What it costs

- A start that crosses a stop is muted unless the ages prove it the later. So is a meeting that a node joins with a stop that every other holder has lost.
- With one of two gateways silent and most nodes gone, nothing is opened or unmuted for up to ten minutes, and `latest` is refused. With every node off, that lasts until one is on.
- A close of `current` waits for one exchange with the gateway.
- A node whose disk takes no write confirms no mute, though it stops.
- A stopped room's announcement is about 100 bytes longer.

A node still stops as soon as it hears the order. Only its confirmation waits for the disk.
`python -m benchmarks.mutes` timed 30 mutes on a real host with five nodes, in turn, on three cores of a very busy machine:

| Milliseconds until the answer | Median | 90% | Worst |
|---|--:|--:|--:|
| f19b7a90 | 252, 178, 138 | 347, 225, 168 | 755, 693, 178 |
| With the stop on each disk | 198, 174, 170 | 268, 220, 206 | 334, 319, 470 |

The runs differ more than the two do, so a cost of under about 30 ms would not show. A memory card's sync is slower than this disk's, and was not measured.

## Wrong guesses

- "Most nodes" first meant most of the roster. With its standby down, a room that had most of its nodes in a box could then never have been opened. Nodes that have been silent for ten minutes now count no more.
- The first gateway muted the room for any stop that it could not show to be lifted. One with an empty disk may simply lack the old meeting that lifted it, so it now waits for a proxy's word.
- Starting on a full disk seemed enough for deleting. With no byte free, NATS took no order, and so the host holds room back ([NS2](bugs/NS2-the-host-did-not-start-on-a-full-disk.md)).
- After a reboot, sound that was fetched from the nodes' disks was still all in doubt, since no steady clock spans a reboot. A stop that every node has confirmed now keeps its floor ([YS1](bugs/YS1-a-backlog-is-put-in-doubt.md)).
