*Current.*

# A standby that mirrors its leader

[docs/internals/twins.md](../docs/internals/twins.md) has the rules, and [splice.md](splice.md) the proxy's part.
Some of what this page leaves open was taken up in [false-takeovers.md](false-takeovers.md) and [two-versions.md](two-versions.md).

## The problem

The target is 250 ms while any one machine fails. At f19b7a90 a gateway's failure made a median of 494 frames late in a lively room, with 2 to 8 s of silence.
A standby waited 1.1 s for the leader's lease to end, asked the nodes for 0.2 s, and then had a backlog to publish, behind which live frames became late too.

## The roofline

A leader publishes a frame when it is 150 to 190 ms old, and a standby has heard the same frame on the radio. That leaves 60 to 100 ms to notice a failure, take over and move the clients.

| Step | Least | Here |
|---|--:|--:|
| Noticing that a process has ended | A crossing of the wire | 30 to 60 ms as real processes, which is mostly the kernel taking the process down |
| Noticing silence | The longest stall of a healthy leader | 30 ms, or 1.5 times the longest recent one |
| Taking over | One step of the gateway | The same: it asks nobody |
| Moving a client | Three crossings | See [splice.md](splice.md) |

So no design has no late frame in every case. A leader that fails while it waits for a head's late frame, at an age of over 205 ms, leaves too little time for that one frame.

## Options

The first three were measured with a prototype at f19b7a90.

| Option | Result |
|---|---|
| The slot is the author, and ids survive | Unsound. Two gateways chose differently between a frame and a fallback in 104 of 13,752 slots, and to agree is consensus. |
| Both gateways publish and save all the time | It needs no timeout, but two sets of repairs and keepers fill the air: 12% of frames degraded, against 0.4%. |
| A mirror with no lease | A median of 8 late frames. But an unheard leader with no twin repeated over 1 s in 2 of 20 explored schedules. |
| A mirror whose twin renews the lease | Not built. If both gateways then die, the nodes have an old frontier, and a successor repeats any length of sound. |
| **A mirror whose twin inherits what is left of the lease** | Chosen. Its first frames wait for nobody, and the bound of 1 s holds through a double failure. So the lease was not deleted, nor was the slower takeover, which every lone gateway needs. |

**The wire.** TLS would need each gateway to trust the other's certificate, and a token sent to an address that only a proxy has named. The two already share the room's gateway key,
so the wire has a handshake of its own on the API's port. A proxy already knows both addresses. So a venue that has standbys gets twins with no new setting.

**The twin serves nobody** until it leads. The prototype kept a second feed for each client, which doubled the traffic.

## What was traced

| Symptom | Cause | Change, and its gain by itself |
|---|---|---|
| Late frames 0.5 to 1.3 s after a takeover, which had left the gateway's core on time | The new leader did not know the archive's past. So a resumed client had no final position, and its feed went through the whole memory again, once at the resume and once when the archive had answered. | The leader sends its summary. Late frames in six gateway faults as real processes: 228 before, 44 after (one run each, on a busy host). |
| The new leader took 60 to 90% of a core for seconds | A term's first survey reads five minutes of sound from three servers. So did every standby at its start. | A twin reads only the pages that its leader had not read back. Not measured by itself. |
| False takeovers on a busy host: 2 in 230 s | One cause was shown on virtual time: a stall holds up both gateways, and the twin wakes first. | Silence counts only while the twin is awake. |
| A chain of takeovers among leaders that stall | Each new twin began with no memory of stalls. | A deposed leader sends a last beat, and its successor tells the next twin. Stalls of 0.12 s twice a second: 11 takeovers in 30 before, at most 1 in 16 after. |
| A chain on a radio that loses half of all datagrams | Each gateway found the other deaf. | A twin waits three times its own worst spell of loss. |
| A chain between gateways that had lost only each other | The deposed one heard no leader, and stood again. | Two keepers' answers count as hearing the leader. Takeovers in 8 s: 4 before, 1 after. |
| The small side of a split took over | For 30 ms a split looks like a death. | The twin must miss hardly any sender whose turn has come since. That mends most phases. |
| A twin published a closed meeting's talkers again | It leads before the archive has answered. | It has its leader's summary. |

## Figures

A frame is late if the client had it over 250 ms after capture. Each fault's count is of the frames from 0.25 s before it to 8 s after, about 1,030.

**`scenarios/one-failure.toml` on virtual time,** seeds 7101 to 7103, just before d9e699c6. Three seeds were played, where ten were wanted.

| Faults | Late | Degraded, for each |
|---|--:|--:|
| 15 of the leader, and 3 of the standby | 0 | 0 to 10 |
| 15 of nodes and archive servers | 2, five seconds after a pause of a keeper | 0 to 19 |

**The same as real processes,** seed 121, on six cores of a machine with a load of 65 to 80. No quiet cores were to be had, so **the bar of no late frame in 19 faults of 20 is not shown.** f19b7a90 had only the first four faults.

| Late frames | f19b7a90 | e0567100 | Just before d9e699c6 |
|---|--:|--:|--:|
| Leader killed | 391 | 12 | 44 |
| Frozen for 0.3 s | 40 | 52 | 17 |
| Frozen for 4 s | 333 | 0 | 8 |
| Its radio cut | 627 | 0 | 8 |
| SIGTERM | | 51 | 0 |
| The other eight faults | | 0 to 36, and none in five | 0 to 8, and none in six |
| Away from any fault | 2.3% | 0.4% | 2.4% |
| Takeovers with no fault of a gateway | 0 in 95 s | 2 in 230 s | 2 in 230 s |

**A stubbed room,** by `python -m benchmarks.twins --trials 3` at d9e699c6. Each cell has three trials' late frames, of about 290 each.

| Story | No wire | Twin |
|---|--:|--:|
| Power cut | 74, 78, 69 | 0, 0, 0 |
| SIGTERM | 86, 80, 66 | 0, 0, 0 |
| Frozen for 0.3 s | 9, 15, 12 | 0, 0, 0 |
| Radio cut | 81, 69, 66 | 0, 0, 0 |
| Radio cut one way | 18, 13, 9 | 0, 0, 0 |
| A split that leaves the leader 3 of 12 nodes, with or without the wire | 54, 55, 48 | 0, 0, 0 |
| One that leaves it 9, and cuts the wire | 0, 0, 0 | 0, 0, **180** |
| The leader killed twice, 3 s apart | 141, 153, 140 | 0, 0, 0 |
| Twice, 1 s apart. With no wire, the second kill meets a gateway that has yet to lead. | 73, 75, 66 | 94, 93, 98 |

**The explorer** played 1,030 schedules of `--twins`, where 2,000 were wanted, each with and without the wire. They ran on several versions as those were mended, the last 270 at d9e699c6 or just after. None had a frame with two contents, a falling epoch or a lost saved frame. Five failed otherwise.

| Seed | What broke | Now |
|---|---|---|
| 189 | A chain of takeovers on a failing radio | Mended, and a test |
| 766 | A stream got an `end` after its takeover | Mended, and a test. The twin of a leader that is still on the air waits for the keepers. |
| 2116 | A leader that was only cut off raced through a new talker's first words, so its successor repeated over 1 s | Mended, and a test. Such a stream's frontier is in doubt. |
| 1107 | The small side of a split took over, and the archive has over 1 s twice | Open: [TW1](bugs/TW1-the-small-side-of-a-split-takes-over.md) |
| 1080 | A twin that nobody heard lost its wire, took over and was replaced: two takeovers for one fault | Open, likewise |

The explorer gives no orders, so stops through a takeover have tests of their own in `tests/gateway/test_twins.py`.

## Wrong guesses

- *A twin should hear most senders after the silence began.* All of them send within 25 ms of each slot. After a failure late in that window, it would wait for the next slot.
- *The newest plan names the senders.* Within 0.45 s a split's small side has a plan of its own, all of whose senders the twin hears.
- *Most of the nodes that it has heard.* A twin that started in a split had only ever heard three of nine.

## What stands in the way

- **A leader that stalls for over 30 ms for the first time, while a frame is due, is replaced.** That costs only a change of ids, but the checker counts it ([TW2](bugs/TW2-takeovers-on-a-busy-host.md)). A longer wait would make a frame late in a true failure. Beats come from a Python thread, so a long call that holds the interpreter's lock is a stall too.
- **A split that also cuts the wire can still give the room to its small side,** if it comes just after the senders' turn while a frame is overdue. No sender has then missed a turn, and datagrams that were in flight count as heard. That is the 180 above ([TW1](bugs/TW1-the-small-side-of-a-split-takes-over.md)). To ignore those would cost a frame in some true failures, and was not tried.
- **A saturated gateway can be replaced by one that is as busy.** With 100 listeners on five busy cores, one power cut was followed by two more takeovers in 12 s.
- **In starved rooms, saving did not catch up after a takeover** for minutes, so that an erasure and an export waited. Clients that resumed from far back waited as long. It was not seen in three runs that were not starved, and the cause was not found.
- **A second failure within about 2 s** finds no twin, and costs what it did before.
- **Two versions of the radio's protocol still cannot share a room.** The wire's words go by name, and pass over fields that they do not know. But each dated seal covers the protocol's version, so an upgrade during a meeting works only between releases that have the same one.
