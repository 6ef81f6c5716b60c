*Current.*

# Trying to break the mirror, the splice and the two paths

Someone who wrote none of [the mirror](mirror.md), [the splice](splice.md) or [the two paths](two-paths.md) ran them as real processes for 33 minutes, in 13 runs, from d648b096 to 383810f6.
No frame had two contents, no epoch fell, and no client got a frame out of turn. Four bugs were found and mended. A chain of takeovers under load [stays open](bugs/TW2-takeovers-on-a-busy-host.md).

## The rig

One run was a lab room of 14 nodes with 9 faults, and `micmesh check` found all five promises kept. The others were `tests/field`'s site with a second proxy: six or seven nodes, two talkers, two gateways and three archive servers.
Two of those used TLS. Everything shared five cores of a busy machine, at times with a second site, so **lateness here is no benchmark**.

The clients were `micmesh.client` with two addresses, that of f19b7a90, raw WebSockets that resume with `from`, `saved` or `since`, two that leave every few seconds, a slow one, the clear signal, and plain PCM.
After the first run, a fresh visitor also came every 2 s. At the end each client's record was compared with history and the archive, but for three runs that were stopped early.

## The trials

There were 113, not counting the lab's.

| Trial | What clients got |
|---|---|
| The leader is killed, loses power, freezes and wakes, or gets SIGTERM | One takeover, and no connection closed. In the eight such trials of the two calm runs, a client had 0 to 4 late frames. |
| The leader's radio is cut, either way or both | One takeover, and 0 to 12 late frames |
| The wire is cut, either way or both | One takeover that was not needed, and up to 5 late frames |
| The wire loses 3% or 20% of its packets | At 3%, one takeover in 5 s or none. At 20%, up to three, and clients with `since=` once waited 1.6 s for a twin that had only just begun to mirror. |
| The twin freezes, stutters or is cut off | No takeover. In the calm runs, no frame was late. |
| Both gateways in turn, 0.1 to 3 s apart, also with wiped disks | Silence while neither runs, about 6 s after both were killed, and then every frame |
| A mute, close, unmute or opening within 0.2 s of a takeover; a mute while each proxy reaches one gateway | In the calm runs, no sound from over 0.05 s after a mute was asked. For a close see below. |
| A takeover in a muted or closed room | No sound |
| An erasure at a takeover | A new reader of the last 30 s got none of the erased stream. The slow client still read what was already on its way. In one run plain PCM skipped one or two frames, three times. Frames that history lacked were not checked one by one against what was erased. |
| Both proxies in turn | With two paths, 0 and 10 late frames when they were killed or lost power 4 and 2.5 s apart |
| The leader loses both proxies, and nothing else | No takeover, and silence for as long. At e3442674 too. |
| A standby with another key | It refuses to start beside its old roster, and the status says that there is no twin. So the wire's own refusal was not reached. |

A gateway's memory stayed under 130 MB through as many as 26 takeovers. No run was long enough to rule out a slow leak.

## What was found

| Find | Now |
|---|---|
| A fresh client with no `since=` was sometimes sent the room's whole past after a splice, with earlier meetings | Mended in 868a3af9, and not seen again |
| A close that came just after the leader froze took 0.7 s to reach the twin, whose sound went out meanwhile | Mended in 868a3af9. In calm runs it is now up to 0.3 s. In a starved room it was 2.7 s, before the close was answered, and most of that sound was then withheld. |
| After a takeover the status said for ever that a stream was behind | Mended in 8724cf6d, and not seen again |
| Two gateways that had lost only each other deposed each other every 2 s | Mended in 8724cf6d: now one takeover at most |
| With 100 listeners and a saturated leader, one loss of power was followed by two more takeovers. A handover then closed all 100, and half their frames were late. | Open, as TW2. On a calmer machine there was no false takeover, none was closed, and 8% were late. |

## Not the mirror's

Three troubles came in runs that were short of processor time, and one such run of e3442674 had them all. They belong with [O303](bugs/O303-a-starved-venue-ends-unsaved.md). One run does not show whether they have become more common.

- After a takeover, the gateway's `owed_from` stayed put, once for over 200 s. An erasure then waits, history lacks the frames that wait with it, and `archive export` says that the meeting is not yet saved. The cause was not traced, and no run went on until it cleared.
- A client whose resume needs the archive got nothing for up to 130 s, while the others were live.
- Sound from the first second after a stop was asked for could be kept: 0.3 s of it now, and 0.7 s at e3442674. The proxy may simply have got the order late.

**A wrong guess.** We took the first two for the mirror's, since the first run of e3442674 lacked them. That run had not been starved for long enough.

## Not tried

Rooms of full size, two versions in one room, the pages, captioners and outputs, a meeting's ZIP export and its `whole`, and clocks that differ between the gateways.
