*Current.*

# The independent check of the promises

Someone who wrote none of the system listed the 87 things that the brief and the documents promised at 0b20f5c, each in its strictest form. That list is frozen.
The check plays rooms as real processes under faults, records what clients send and get, and holds the record against the 56 promises that it can see. It has three parts:

- **The audit:** four rooms of about 20 nodes, with random faults, mutes, erasures and tokens.
- **The aimed rooms:** five of 12 nodes, each under the faults behind one known bug.
- **A room of 60 nodes** and 8 talkers, under crashes, partitions or a storm of faults.

Beside the audit and `micmesh check`, a third checker reads the raw records, and imports nothing from the project. `make audit` now has its own forms of it and of the aimed rooms ([audit/PROMISES.md](../audit/PROMISES.md)); the runs below used the originals.
Each seed is written down beforehand and played once, and every run is on this page. Numbers such as P5 are the list's.

| Commit | Seeds | Rooms | Broken | Held | Saved frames | Lost or changed |
|---|---|--:|--:|--:|--:|--:|
| 0b20f5c | 840001 to 840008, and 105 | 55 | 23 | 33 | 533,561 | 0 |
| 3d6d4c4 | [850001](#seed-850001-at-3d6d4c4) | 10 | 13 | 43 | 105,746 | 0 |
| dfdfa36 | [850002](#seed-850002-at-dfdfa36) | 10 | 12 | 44 | 98,101 | 0 |
| 6a475fe | [850003](#seed-850003-at-6a475fe) | 10 | 12 | 44 | 103,799 | 0 |
| 57b24ba | [860001](#seed-860001-at-57b24ba) | 10 | 16 | 40 | 100,314 | 0 |
| aa78d87 | [870001](#seed-870001-at-aa78d87) | 10 | 6 | 50 | 99,614 | 0 |
| 001c350 | [870002](#seed-870002-at-001c350) | 10 | 12 | 44 | 101,616 | 60 reported, all within an erasure |
| 7ca1e0c | [880001](#seed-880001-at-7ca1e0c) | 10 | 18 | 38 | 106,815 | 483 reported, all within an erasure |
| e8ce1288 | [880002](#seed-880002-at-e8ce1288) | 10 | 9 | 47 | 105,764 | 0 |
| 5f1d0d77 | [880003](#seed-880003-at-5f1d0d77) | 10 | 12 | 44 | 103,990 | 0 |
| b58c6861 | [890001](#seed-890001-at-b58c6861) | 10 | 8 | 48 | 99,928 | 0 |
| 0434fd36 | [890002](#seed-890002-at-0434fd36) | 10 | 6 | 50 | 96,462 | 0 |
| b2e07e51 | [910001](#seed-910001-at-b2e07e51) | 10 | 18 | 38 | 84,731 | 1,653 were withheld, and so missing from the run's copy |
| e52198d8 | [910002](#seed-910002-at-e52198d8) | 10 | 15 | 41 | 99,405 | 0 |
| f3ed8c02 | [930001](#seed-930001-at-f3ed8c02) | 10 | 11 | 45 | 100,698 | 0 |
| d0f3e5cf | [950001](#seed-950001-at-d0f3e5cf) | 10 | 12 | 44 | 111,057 | 0 |
| 4a9b6ce4 | [960101](#seed-960101-at-4a9b6ce4) | 10 | 11 | 45 | 103,506 | 0 |
| 0daaa5f5 | [592001](#seed-592001-at-0daaa5f5) | 10 | 8 | 48 | 103,604 | 0 |
| 0daaa5f5 | [592002](#seed-592002-at-0daaa5f5-cut-short), cut short | 4 | 9 | 43 | 32,833 | 0 |

Ten rooms show less than 55 do. A promise that broke in one or two of the 55 could well hold in ten by chance.

## Seed 850001, at 3d6d4c4

There were 298 faults, 211 takeovers and 106,177 frames. The large room had the storm. The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was 29 to 58.
The run itself kept its cores 70 to 96% busy in the first two parts, so heads were overloaded, and rested 117 times. In the large room they were about half busy, and no head rested.

Both audits ended with no verdict, which is [X1](bugs/X1-the-audit-stops-at-a-damaged-export.md). Their records were then judged by the same command, and nothing was played again.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 2 of 10 | 408 frames. Other streams have all their moments. | [B13](bugs/B13-A3-live-frames-in-a-jam.md) |
| P28: no `saved` is passed over | 2 of 10 | 26 times, over all readers, for such frames | B13 |
| P29: `saved` comes soon | 1 of 10 | 17 frames behind such a hole waited until the room closed, up to 142 s | B13 |
| P4: a saved frame is on two nodes | 1 of 10 | 230 frames were called saved on nodes that had been wiped 0.6 to 1.1 s before. The archive has them. | [A11](bugs/A11-wiped-keepers-and-booted-leaders.md) |
| P25: only faults take a live frame | 1 of 10 | 1 frame, and a false alarm | [X3](bugs/X3-a-kill-is-dated-before-it-lands.md) |
| P50: resuming misses nothing | 2 of 9 | 1 plan, and X3's frame | [X2](bugs/X2-the-plans-before-the-first-frame.md), X3 |
| P43: a takeover keeps the talker | 2 of 10 | 2 successors of 152 carry another talker, by sound that includes their fallbacks | Not traced. One is in a jam, as in X4, and one in X5's room. |
| P20: a fault costs no right answer | 3 of 10 | Those two, and X3's frame | As above |
| P13: never 1 dB below the best microphone | 8 of 10 | 319 of 15,313 frames in the audits, and 78 of 2,392 in the storm | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 7 of 9 | 35 of 417 seconds were over 6 dB below it | [X4](bugs/X4-the-best-microphone-coordinates.md) |
| P15: a talker's streams are linked | 2 of 9 | 4 talkers, three of them after every living node had rebooted | [A12](bugs/H2-A12-a-link-was-never-told.md) |
| P48: live again within 30 s | 1 of 7 | 4 streams | [X5](bugs/X5-too-many-streams-in-an-echoing-room.md) |
| P10: no frame is withheld | 10 of 10 | 9,507 frames in 474 spells, up to 17 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- Of P24's frames, 24 were in jams. The other 384 were in one room, and nearly all had been synced by keepers. Most came while the archive was away. Two gateways in turn then led for 7 and 13 s,
  and neither finished the rescue: a rescued frame waits for spare air and for two keepers anew, even if the gateway's own disk has it. Then 19 of the 23 nodes were wiped.
- P4's count was 11 at 0b20f5c. Here one wipe came just as the archive returned, with 4 s of frames waiting. A11 gives 0.7 s for missing a keeper; here it took up to 1.1 s.
- P13's audits now judge a chain of takeovers by its filtered frames ([F1](bugs/F1-a-successor-judged-by-its-fallbacks.md)). By the old rule they have 559 misses, or 3.7%, where 0b20f5c had 2.4% in other rooms.
- Of P10's frames, 6,220 were catching up, 2,800 were in a fault of the radio, 364 waited for the lease, 98 followed struck nodes, and 25 had no fault.

### What held

No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed. No speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes and erasures held in the 2 rooms that had them, and tokens in 1.

- **Broken at 0b20f5c, and held here:** P7, P11, P21, P22, P23, P39, P45, P46, P54 and P60. P22 and P39 still have expected failures.
- **Held at both:** P1 to P3, P5, P6, P8, P9, P14, P17, P26, P27, P30, P35, P36, P38, P40 to P42, P44, P47, P51, P52, P55, P59, P61 to P63, P69, P70, P72, P77, P79 and P83.

`Client.frames` may now change a talker's id, and P54's check looks only within one id. So its record was also compared by talker with the steady client's. No moment was missing, repeated or out of order.

### Did a fix cause any of it?

Only X1, which has since been fixed. X2 shows at 0b20f5c too, and the code behind X3 and X4's first cause is older. The aimed rooms were also played on virtual time, once at each commit, with the same sound and faults:

| | 0b20f5c | 3d6d4c4 |
|---|--:|--:|
| Stretches of speech in no stream | 4 | 0 |
| Seconds of fallback over 6 dB down | 16 of 200 | 7 of 197 |
| Most streams at once in X5's room | 7 | 7 |
| Live frames that the archive lacks, all in jams | 27 | 52 |

The last row is one room, and such counts scatter widely. Ten stubbed rooms, each wiped twice in a jam, lost 234 frames at 0b20f5c and 158 at 3d6d4c4.
The storm on virtual time, once at each, had 34 and 9 misses of the 1 dB promise, 7 and 20 live frames that faults took, and gains of -5.6 and -6.0 dB.
Its worst second on the air rose from 4,191 to 4,998 kbps ([L12](bugs/L12-over-4-mbps-for-a-second.md)). One pair cannot say whether a fix did that.

### What this run does not cover

No room was split with a gateway on each side, and no clock was wrong, folder restored or disk full. The other 31 promises have no check here.

## Seed 850002, at dfdfa36

There were 299 faults, 158 takeovers and 98,259 frames. The large room had crashes. The run had 8 of a machine's 32 cores, and the load average was 4 to 26.
While the first two parts played, its cores were 70 to 97% busy, and heads rested 38 times. In the large room they were about half busy, and no head rested. All three parts gave their own verdicts.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P15: a talker's streams are linked | 1 of 9 | 4 talkers, after a gateway restarted in a mute. Each one's last 30.7 s also came twice, which no checker reported. | [X10](bugs/X10-a-restart-in-a-mute-repeats-speech.md), new |
| P38: `captured_at` is true | 1 of 9 | 191 frames of 3 successors were 10.0 to 11.1 ms late, where 10 are allowed | [X12](bugs/X12-a-successor-dated-by-a-fresh-clock.md), new |
| P24: every live frame ends up in the archive | 4 of 10 | 150 frames. Other streams have all their moments. | [B13](bugs/B13-A3-live-frames-in-a-jam.md) |
| P28: no `saved` is passed over | 2 of 10 | 35 times, over all readers, for such frames | B13 |
| P29: `saved` comes soon | 1 of 10 | 11 frames behind such a hole waited until the room closed, up to 159 s | B13 |
| P45: a plain link repeats little | 1 of 10 | 2 links repeated 3.65 s to live clients. Each is the refetch of 57 such frames, and of no more. | B13 |
| P4: a saved frame is on two nodes | 1 of 10 | 1 frame was called saved on a node that had lost it over 0.5 s before. The archive has it. | [A11](bugs/A11-wiped-keepers-and-booted-leaders.md) |
| P22: a node catches up before it votes | 2 of 10 | 2 rebooted nodes led with an old epoch. No client's epoch fell. | A11 |
| P50: resuming misses nothing | 1 of 9 | 2 clients each missed the `end` of 2 successors that had no frames | [X11](bugs/X11-no-end-for-a-successor-without-frames.md), new |
| P13: never 1 dB below the best microphone | 6 of 10 | 53 of 18,095 frames in the audits, and none of 6,584 in the large room | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 4 of 9 | 9 of 523 seconds were over 6 dB below it, and the worst 9.3 dB | [X4](bugs/X4-the-best-microphone-coordinates.md) |
| P10: no frame is withheld | 9 of 10 | 6,520 frames in 284 spells, up to 37 s old, or 16 s without X10's repeats | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- Of P24's frames, 19 were in jams, and 3 left just before their gateway was struck. The other 128 were in one room, where keepers had synced those that were looked at. Most came while the archive was away,
  and the gateway and the keepers were then rolled back before the rescue was done, much as in 850001. P25 excuses all 150.
- P13's audits have 109 misses by the old rule. The single misses were not traced, nor were P12's: four of its seconds were in a jam.
- Of P10's frames, 3,040 were catching up, 1,829 were in a fault of the radio, 394 waited for the lease, and 1,257 followed struck nodes. Of those last, 1,208 are X10's repeats. None had no fault.

### What held

No saved frame was lost or changed, no epoch fell, no frame named a wrong node, and no process crashed. No speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes held in the 2 rooms that had them, and tokens in 1. Of the 2 erasures, one was answered 409, so only the other says much.
The large room broke nothing: it gained 9.9 dB, no frame was late, and its worst second offered 3,391 kbps.

- **Broken in 850001, and held here:** P20, P25, P43 and P48. X3 and X5 are still open, so that may be chance. Only 5 rooms were calm for long enough to judge P48.
- **Held in 850001, and broken here:** P22, P38 and P45.
- **Held in both:** P1 to P3, P5 to P9, P11, P14, P17, P21, P23, P26, P27, P30, P35, P36, P39 to P42, P44, P46, P47, P51, P52, P54, P55, P59 to P63, P69, P70, P72, P77, P79 and P83.

`Client.frames` was again compared by talker with the steady client. No moment was missing or repeated. In the room whose nodes all rebooted, two ids of one talker were fetched side by side,
so that talker's moments went back 4 times, by up to 4.8 s. Each id was in order.

### Did a fix cause any of it?

X10's repeat came with [A2](bugs/A2-a-mute-in-an-outage.md)'s fix: the same stubbed room repeats nothing at 0b20f5c, where it lacks only the link. X12's stubbed rooms have the same errors at both commits, and X11 was seen at 0b20f5c, as part of A4.

### What this run does not cover

The same as 850001, and whatever has changed since dfdfa36. P44 and P45 look for repeats only among linked streams, so a repeat with no link, such as X10's, breaks neither.

## Seed 850003, at 6a475fe

That is the source of X10's fix in its first form, before the one condition that "X10: Nobody is linked into the next meeting" adds. There were 255 faults, 157 takeovers and 104,212 frames. The large room had partitions.
The run had 8 of a machine's 32 cores, and the load average was 7 to 31. Heads rested 55 times in the first two parts, and never in the large room. All three parts gave their own verdicts.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P23: speech that a living node recorded is in some stream | 1 of 9 | 7.5 s, of two talkers, after every node rebooted in a jam | [X21](bugs/X21-nobody-is-found-in-a-jam.md), new |
| P24: every live frame ends up in the archive | 2 of 10 | 102 frames. Other streams have all their moments. | [B13](bugs/B13-A3-live-frames-in-a-jam.md) |
| P25: only faults take a live frame | 2 of 10 | 15 of those, which left in or just after a jam, 2.4 to 3.1 s before their gateway was wiped or killed for good | B13 |
| P7: no gap | 2 of 10 | 11 `damaged` gaps, over all readers, for those 15 | B13 |
| P28: no `saved` is passed over | 2 of 10 | 48 times, over all readers, for frames of P24 | B13 |
| P29: `saved` comes soon | 2 of 10 | 42 frames behind such a hole waited until the room closed, up to 165 s | B13 |
| P50: resuming misses nothing | 2 of 9 | The `saved` of those 15. And 2 clients each missed the `end` of 5 successors that had no frames. | B13, [X11](bugs/X11-no-end-for-a-successor-without-frames.md) |
| P20: a fault costs no right answer | 3 of 10 | That speech, and those 15 frames | X21, B13 |
| P15: a talker's streams are linked | 1 of 9 | 2 talkers, after 20 of 22 nodes were wiped and the gateway was replaced. It was not traced further. | [A12](bugs/H2-A12-a-link-was-never-told.md) |
| P13: never 1 dB below the best microphone | 9 of 10 | 220 of 18,030 frames in the audits, and 1 of 6,104 in the large room | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 2 of 9 | 13 of 411 seconds were over 6 dB below it, and the worst 15.1 dB | [X4](bugs/X4-the-best-microphone-coordinates.md) |
| P10: no frame is withheld | 10 of 10 | 6,819 frames in 308 spells, up to 8 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- P13's audits have 429 misses by the old rule. The single misses were not traced, nor were P12's: ten of its seconds are of one stream, in the room whose nodes rebooted while the gateway was away.
- Of P10's frames, 3,709 were catching up, 2,796 were in a fault of the radio, 276 waited for the lease, 33 followed struck nodes, and 5 had no fault.

### What held

No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed. No takeover or plain link left a gap. Mutes held in the 2 rooms that had them, and tokens in 1.
A gateway was killed in a mute four times, as in X10. Those rooms had no unlinked talker, and no two streams of one track overlapped by more than 1.2 s, linked or not.

- **Broken in 850002, and held here:** P4, P22, P38 and P45. Their bugs are still open, so that may be chance.
- **Held in 850002, and broken here:** P7, P20, P23 and P25.
- P17 held by its check, but the large room's worst second offered 4,085 kbps ([L12](bugs/L12-over-4-mbps-for-a-second.md)).

### Did a fix cause any of it?

Nothing was played at 0b20f5c for comparison. X21's room had no mute, and the rule that ended its streams is the same at 0b20f5c.

### What this run does not cover

The same as 850001. Both erasures were answered 503, so they say little. `Client.frames` was not compared by talker.

## The deployed stories, at d13e6eb

The 19 stories of a venue whose parts each have a machine were played once each, two at a time on three cores each. The machine's load average was 36 to 73.
Seventeen broke nothing. In all 19, no saved frame of 39,740 was lost or changed, no epoch fell, no mute was heard or kept, and no process crashed.

| Story | What its judge found | Bug |
|---|---|---|
| A power cut, after which all comes back in the worst order | `Client.frames` skipped about 26 ms at both talkers' takeovers (P54). | [R31](bugs/R31-a-seam-where-room-time-began-anew.md) |
| The same | 30 frames were `lost`, from the last second before every node lost power. | None: no living node had them, so P41 allows it. |
| The same, and the story in which each machine loses power in turn | A client that never pings heard no more once the proxy's machine had lost power. | No server can help that ([I5](bugs/I5-J4-a-gateway-that-lost-power.md)). The API's example now pings. |

## Seed 860001, at 57b24ba

There were 297 faults, 161 takeovers and 100,517 frames. The large room had crashes. The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was about 70.
Heads rested 125 times in the first two parts, and never in the large room. All three parts gave their own verdicts. Fixes for X4, C8, L11, L12 and L2 landed just after this commit.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 2 of 10 | 17 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md), new: the rest of B13 |
| P25: only faults take a live frame | 1 of 10 | 4 of those, which left in a jam as the archive went away, 1.2 to 1.3 s before their gateway was wiped | X57 |
| P7: no gap | 1 of 10 | 1 `damaged` gap in history, for 3 of those | X57 |
| P28: no `saved` is passed over | 1 of 10 | 16 times, over all readers, for frames of P24 | X57 |
| P29: `saved` comes soon | 1 of 10 | 3 frames behind such a hole waited until the room closed, up to 94 s | X57 |
| P50: resuming misses nothing | 1 of 9 | The `saved` of P25's 4 frames | X57 |
| P4: a saved frame is on two nodes | 2 of 10 | 168 frames were first called saved on a node that had lost them 0.55 to 3.7 s before. The archive has them. | [A11](bugs/A11-wiped-keepers-and-booted-leaders.md) |
| P40: a late frame is marked | 1 of 10 | 5 frames reached a client that had just resumed after up to 0.49 s | [X56](bugs/X56-a-frame-behind-a-burst-of-saved.md), new |
| P11: a degraded frame is its node's recording | 1 of 10 | 1 frame, in a jam, matched by only 9.4 dB | [X70](bugs/X70-a-stand-in-placed-by-its-neighbours.md), new: a false alarm |
| P43: a takeover keeps the talker | 1 of 10 | 2 successors carry another talker, in the room of jams | [X4](bugs/X4-the-best-microphone-coordinates.md): their predecessors' fallbacks |
| P20: a fault costs no right answer | 1 of 10 | P11's frame, P43's successors and P50's `saved` | As above |
| P15: a talker's streams are linked | 2 of 9 | 5 talkers. Three after every node rebooted while the gateway was away, and two in the room whose nodes reboot in jams. | [H2](bugs/H2-A12-a-link-was-never-told.md); not traced further |
| P13: never 1 dB below the best microphone | 8 of 10 | 239 of 15,698 frames in the audits, and 1 of 6,615 in the large room | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 7 of 9 | 12 of 591 seconds were over 6 dB below it, and the worst 13.6 dB | [X4](bugs/X4-the-best-microphone-coordinates.md) |
| P48: live again within 30 s | 2 of 8 | 8 streams, in rooms whose heads rested 16 and 18 times | [C8](bugs/C8-A9-a-resting-head-keeps-its-streams.md) |
| P10: no frame is withheld | 9 of 10 | 7,362 frames in 320 spells, up to 19 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- P4's 165 in one room were an earlier gateway's frames. Of the three that were read, two had just been synced again by other keepers, but their `saved` named the keepers of the archive's older copy.
  The third was saved again before the wipe, and its `saved` waited behind those.
- P13's audits have 386 misses by the old rule. Of the 239, 220 are in three of the aimed rooms, and most of those are muted frames. The single misses were not traced, nor were P12's.
- Of P10's frames, 3,904 were catching up, 2,983 were in a fault of the radio, 296 followed struck nodes, 12 waited for the lease, and 167 had no fault.

### What held

No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed. No speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes and erasures held in the 2 rooms that had them, and tokens in 1. The large room gained 9.0 dB, 0.02% of its frames were late, and its worst second offered 3,681 kbps.

- **Broken in 850003, and held here:** P23.
- **Held in 850003, and broken here:** P4, P11, P40, P43 and P48. That run's machine was far less busy.

### Did a fix cause any of it?

Nothing was played at an earlier commit for comparison. Earlier runs lost 102 to 408 live frames, where this one lost 17.

### What this run does not cover

The same as 850001; the stories below cover those faults. `audit/strict/` judged the same ten records, and found the same number of each kind of breach in every room.

## The new stories, from d13e6eb to 3472f33

The [stories](../audit/PROMISES.md#the-stories) for the 31 promises that had no check were played as they were written, on two or three cores each, while fixes were landing.

| Promise | What a story found | Bug |
|---|---|---|
| P71 | A restored folder let a revoked token and a replaced code in again. | [X51](bugs/X51-a-restore-revives-tokens.md) |
| P71 | A revocation on a full disk was undone by a later restart. | [X50](bugs/X50-a-revocation-on-a-full-disk.md) |
| P38, P58 | A proxy whose clock was ahead set a new room's clock as far ahead. | [X53](bugs/X53-the-proxy-sets-a-new-rooms-clock.md) |
| P72 | The access log lacked what was done on a full disk. | [X52](bugs/X52-the-access-log-on-a-full-disk.md) |
| P56 | A refusal had the status 507. | [X54](bugs/X54-refusals-with-other-statuses.md) |
| P21 | Nodes that started on overloaded cores exited. | [X55](bugs/X55-a-node-that-starts-on-a-busy-machine.md) |
| P54 | `Client.frames` again jumped at the takeover after a power cut. | R31 |

The stories of X50, X51 and X52 passed after their fixes. Every other failure is here:

- **Starved cores.** Four plays failed only for `lost` frames where the nodes logged that their sound had slipped, and three of those were not played again. In a fifth, on shared cores, not all of 25 TLS clients came back
  in 30 s and a close was late; it passed on cores of its own. `make audit` now gives each story at least three cores.
- **Seven new checks asked for more than the promise, and were corrected.** A new gateway cannot know what is unsaved while the archive is away. A resuming client is not owed what a successor repeats.
  A takeover is timed at the gateway, not at a client. `listen` waits 15 s before it exits. A close that the proxy could not write is given again. A torn file may take the only copy of the last frame.
  A change that is answered with an error may be in force all the same. One story also gave a command a bad argument.

Bugs were planted in copies of the source, to see that the stories can fail:

| Planted | The story of |
|---|---|
| One server's write is enough | P31 |
| A frame that is half a day old is not rescued | P32 |
| A failed write is reported as synced | P33 |
| A client that leaves streams out is taken to have joined long ago | P53 |
| Plain PCM does not follow a takeover | P57 |
| `standby_down` is never raised | P58 |
| A keeper's log ignores tombstones | P65 |
| Captions are not withdrawn | P66 |
| The proxy does not follow the room's clock | P67 |
| The proxy ignores links by voice | P68 |
| `archive delete` does not wait for `--yes` | P80 |

All eleven were caught, P68's only once its story also rebooted the nodes in the mute. A twelfth was not: a keeper that releases frames as soon as it has offered them passes P32's story.

Every story has been played at least once, but `make audit` has not been run whole. Its aimed rooms and its full room were played only with no fault, for 25 and 20 s, on three cores,
which was too few and too short to say anything of the system. On that record the strict judge's measurements of the sound agreed with the original's.

## Seed 870001, at aa78d87

There were 240 faults, 171 takeovers and 101,506 frames. The large room had partitions. The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was about 45.
Heads rested 121 times in the first two parts, and never in the large room. All three parts gave their own verdicts.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 2 of 10 | 625 frames. Other streams have all their moments. | 620 are [N1](bugs/N1-inherited-frames-were-never-copied.md), new. 5 are [X57](bugs/X57-live-frames-with-no-copy.md). |
| P45: a plain link repeats little | 1 of 10 | 4 links repeated 9.6 s to live clients. They are the refetch of those 620. | [N1](bugs/N1-inherited-frames-were-never-copied.md) |
| P28: no `saved` is passed over | 1 of 10 | 6 times, over all readers, for X57's frames. The five that were read said so, with `skips`. | X57 |
| P13: never 1 dB below the best microphone | 6 of 10 | 46 of 19,333 frames in the audits, and 1 of 6,302 in the large room | 39 are [N6](bugs/N6-a-stream-with-no-takeover-judged-by-its-fallbacks.md), new: a false alarm. The rest are [A7](bugs/A7-the-1-db-promise-is-missed.md). |
| P12: a fallback is the best microphone | 5 of 9 | 14 of 776 seconds were over 6 dB below it, and the worst 10.5 dB | [X4](bugs/X4-the-best-microphone-coordinates.md) |
| P10: no frame is withheld | 10 of 10 | 7,074 frames in 366 spells, up to 55 s old, or 11 s without N1's refetch | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- N1's frames were all of one gateway's term, while the archive was away, and keepers had synced them. That gateway was wiped. Its successor led for 7 s before the keepers were wiped too,
  but it rescues nothing while there is no archive. P25 excuses them. X57's five left in the last 0.06 s before a wipe, under a fault of the radio.
- N6's misses are in one stream, whose filtered frames carry one talker. It had no takeover, so the audit judged it by all its sound, and its fallbacks gave it to a neighbour.
  P13's audits have 165 misses by the old rule. The single misses were not traced, nor were P12's: six of its seconds are of one stream, after every node rebooted in a jam.
- Of P10's frames, 4,908 were catching up, 1,887 were in a fault of the radio, 94 waited for the lease, 54 followed struck nodes, and 131 had no fault.
  Of those last, 121 are the past of two streams that were born late after that reboot.

### What held

No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed. No speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes held in the 2 rooms that had them, and tokens in 1. Of the 2 erasures, one was answered 503, so only the other says much.

- **Broken in 860001, and held here:** P4, P7, P11, P15, P20, P25, P29, P40, P43, P48 and P50. Only 6 rooms were calm for long enough to judge P48.
- **Held in 860001, and broken here:** P45.
- P17 held by its check, but the large room's worst second offered 4,336 kbps ([L12](bugs/L12-over-4-mbps-for-a-second.md)). That room gained only 1.4 dB, and 8.6% of its frames were late.

### Did a fix cause any of it?

Nothing was played at an earlier commit for comparison. Frames were lost much as N1's were in 850001 and 850002.

### What this run does not cover

The same as 850001. None of its rooms had a talker who came and went while the gateway was away. Stories that had one, at the same commit, lost speech in four ways (P23): [N2](bugs/N2-a-gateway-that-is-heard-but-deaf.md), [N3](bugs/N3-first-words-in-an-outage.md), N4 and [N5](bugs/N5-a-stall-after-a-close.md).
N4, a rolling reboot in an outage, has no page of its own: [N2](bugs/N2-a-gateway-that-is-heard-but-deaf.md) has its fix, and [N146](bugs/N146-stays-after-a-rolling-reboot.md) the rest.

## Seed 870002, at 001c350

There were 331 faults, 218 takeovers and 102,012 frames. The large room had the storm. The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was 13 to 74.
Heads rested 258 times in the first two parts, and never in the large room. All three parts gave their own verdicts.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P5 and P77: a saved frame is never lost | 1 of 10 | 60 frames were called saved, and the archive lacks them. All lie within a talker's erasure. | [N117](bugs/N117-a-late-frame-stopped-the-present.md) |
| P7: no gap | 1 of 10 | 411 `deleted` gaps, over all readers, for 93 frames of the other three talkers. The archive has those. | N117 |
| P50: resuming misses nothing | 1 of 9 | 3 clients each missed up to 28 frames of each of those streams | N117 |
| P52: a `gap` comes only in history | 1 of 9 | 342 of those gaps | N117 |
| P24: every live frame ends up in the archive | 3 of 10 | 12 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P28: no `saved` is passed over | 2 of 10 | 18 times, over all readers, for such frames. Each said so, with `skips`. | X57 |
| P43: a takeover keeps the talker | 1 of 10 | 1 successor carries another talker, in the room of jams and wipes | Not traced |
| P20: a fault costs no right answer | 1 of 10 | That successor | Not traced |
| P13: never 1 dB below the best microphone | 8 of 10 | 150 of 11,166 frames in the audits, and none of 2,193 in the storm | [A7](bugs/A7-the-1-db-promise-is-missed.md) is open; the single misses were not traced |
| P12: a fallback is the best microphone | 2 of 9 | 2 of 503 seconds were over 6 dB below it, and the worst 10.3 dB | [X4](bugs/X4-the-best-microphone-coordinates.md) is open; these were not traced |
| P10: no frame is withheld | 10 of 10 | 10,297 frames in 467 spells, up to 16 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- The first four rows are one event. A talker was erased just after a gateway had restarted. Live clients got a `deleted` gap for every stream's 2.9 s before the order, and then `saved` for most of those frames.
  No client got the 60, so the checkers could not date them, or excuse them. Dated by their seq, 18 are the erased talker's own from before the order, and 42 lie in a moment that the meeting lists as erased.
  So the order took them, and no fault did. The verdict stands as the checkers gave it.
- P24's frames all left in the last 0.1 s before their gateway was wiped. P25 excuses them.
- P43's predecessor had no filtered frame of clear speech, so the audit went by its other sound. The successor's few such frames have the same talker as the later streams of its track.
- Of P13's misses, 140 are muted frames, and 103 are in three streams. The audits have 243 by the old rule.
- Of P10's frames, 7,677 were catching up, 2,077 were in a fault of the radio, 495 followed struck nodes, 31 waited for the lease, and 17 had no fault.

### What held

No frame changed, no label was wrong, no epoch fell, and no process crashed. No stretch of speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes held in the 2 rooms that had them, and tokens in 1. Both erasures were answered 503, so P63 says little. Only 6 rooms were calm for long enough to judge P48.

- **Broken in 870001, and held here:** P45.
- **Held in 870001, and broken here:** P5, P7, P20, P43, P50, P52 and P77.
- P17 held by its check, but the storm's worst second offered 4,464 kbps ([L12](bugs/L12-over-4-mbps-for-a-second.md)). That room's gain was -8.2 dB, and 31% of its frames were late.

### Did a fix cause any of it?

Yes: the gaps are the cost that N117's fix names, and that fix came after 870001. Nothing was played at an earlier commit for comparison.
P13's share in the audits rose from 0.2% to 1.3%, and heads rested twice as often. The rooms differ, so this run cannot say whether a fix did either.

### What this run does not cover

The same as 850001, and whatever has changed since 001c350.

## Seed 880001, at 7ca1e0c

There were 304 faults, 216 takeovers and 106,343 frames. The large room had the storm. The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was 45 to 53 whenever it was read, after the first minute.
Heads rested 379 times in the first two parts, and never in the large room. All three parts gave their own verdicts.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P5 and P77: a saved frame is never lost | 1 of 10 | 483 frames were called saved, and the archive lacks them. All lie within a talker's erasure. | [N117](bugs/N117-a-late-frame-stopped-the-present.md) |
| P7: no gap | 1 of 10 | 30 `deleted` gaps, over all readers, for the first frames of one of those streams. The archive has 9 of its frames. | N117 |
| P50: resuming misses nothing | 2 of 9 | 4 clients each missed 6 of those frames. In another room, clients that had been away never got two takeovers' links. | N117; N200, new |
| P52: a `gap` comes only in history | 1 of 9 | 1 gap, for 9 frames of the erased talker, at the moment of the order | N117 |
| P43: a takeover keeps the talker | 1 of 10 | 1 stream in the storm, counted at its start and at its end | [A7](bugs/A7-the-1-db-promise-is-missed.md), as far as it was traced |
| P20: a fault costs no right answer | 2 of 10 | That stream, and those two links | A7; N200 |
| P4: a saved frame is on two nodes | 2 of 10 | 362 frames were first called saved on a node that had lost them: 326 by 0.7 to 1.5 s before, and 36 by 5.8 s. The archive has them. | [A11](bugs/A11-wiped-keepers-and-booted-leaders.md), which says "a second or two" |
| P24: every live frame ends up in the archive | 2 of 10 | 9 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P28: no `saved` is passed over | 1 of 10 | Once for each of 3 readers, for 2 such frames. The steady client's said so, with `skips`. | X57 |
| P29: `saved` comes soon | 1 of 10 | 42 frames waited 53 s, which was just over the limit | Rescue began 26 s after the takeover, on overloaded cores; see N202 |
| P45: a plain link repeats little | 1 of 10 | 3 links repeated 5.5 s | [A8](bugs/A8-gaps-and-repeats-at-plain-links.md) says that a successor in doubt may |
| P15: a talker's streams are linked | 1 of 9 | 3 talkers, after all but one node had rebooted while the gateway was away | [H2](bugs/H2-A12-a-link-was-never-told.md) |
| P40: a late frame is marked | 1 of 10 | 3 degraded frames of one slot reached a client that had just resumed after 414 ms, without `late` | Not traced; it resembles [X56](bugs/X56-a-frame-behind-a-burst-of-saved.md) |
| P48: live again within 30 s | 5 of 8 | 15 streams, in the five aimed rooms, whose heads rested 44 to 67 times each | [C8](bugs/C8-A9-a-resting-head-keeps-its-streams.md) |
| P13: never 1 dB below the best microphone | 7 of 10 | 27 of 9,685 frames in the audits, and 62 of 1,958 in the storm | A7 is open; the single misses were not traced |
| P12: a fallback is the best microphone | 6 of 9 | 25 of 848 seconds were over 6 dB below it, 15 of them in one room of jams | [X4](bugs/X4-the-best-microphone-coordinates.md) is open; these were not traced |
| P10: no frame is withheld | 10 of 10 | 10,717 frames in 476 spells, up to 11 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- The first four rows, but for N200, are one event. A talker was erased 4 s after a takeover, and the answer was 503. The gateway then fetched two nameless streams from an earlier jam. Clients got a `deleted` gap for each frame, and then its `saved`.
  No client got the 483, so the checkers could not date them, or excuse them. By the archive's own gaps and frames they are from 116.2 to 132.4 s, and the meeting lists 116.2 to 134.2 s as erased.
  So the order took them, and no fault did. The verdict stands as the checkers gave it.
- N200: three gateways led in one outage of the archive. The second took four streams over in doubt, and two of those links were in no announcement or record when it was killed. A later gateway took those two streams over again. It has been repeated with a script of its own.
- P4's 36 frames had been rescued at 44.5 s, and their `saved` waited behind a hole until 56.8 s. Their keeper, which was in a group, was wiped at 51.0 s. By reading, a keeper that has been retired and dropped is never taken for gone (`replica_set.py:65`), so `save_anew` does not save them again. That was seen once, and not staged.
- P43's stream lasted 23 s of the storm, kept its talker's microphone, and has no filtered frame. In its bare microphone a neighbour is louder. The streams before and after it filter the same talker.
- P45's gateway was wiped and nearly every node rebooted, after the archive had stopped 5.5 s before the gateway. The successor went on from the archive's last frame, and keepers then handed over the rest.
- P40's frames were published at 194 ms, and the steady client had them 3 ms later. The resuming client got them in the same instant as 689 `saved` that followed them.
- P24's 6 frames that the steady client had left at most 0.22 s before their gateway was wiped. P25 excuses all 9.
- Of P13's 62 in the storm, the checker puts 58 down to identity.
- Of P10's frames, 7,663 were catching up, 2,689 were in a fault of the radio, 232 followed struck nodes, 46 waited for the lease, and 87 had no fault.

### What held

No frame changed, no digest or list of nodes was wrong, no epoch fell, and no process crashed. No stretch of speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes and erasures held in the 2 rooms that had them, and tokens in 1. One erasure was answered 503 and one 202. Only 8 rooms were calm for long enough to judge P48.

- **Broken in 870002, and held here:** none.
- **Held in 870002, and broken here:** P4, P15, P29, P40, P45 and P48.
- P17 held by its check, but the storm's worst second offered 4,006 kbps ([L12](bugs/L12-over-4-mbps-for-a-second.md)). That room's gain was -7.4 dB, and 31% of its frames were late.

### Did a fix cause any of it?

The first four rows are again the cost that N117's fix names. Since 001c350 only two lines of `dsp/tracking/levels.py` have changed, so the six promises that are newly broken come of other rooms and a busier host: heads rested 379 times, against 258.
Nothing was played at an earlier commit for comparison.

### What this run does not cover

The same as 850001. It did not show N201, which a tester's own faults found at the same commit: after an erasure is answered 503, connected clients can be sent the talker's past for up to a second (P63).

## Seed 880002, at e8ce1288

There were 281 faults, 169 takeovers and 105,887 frames. The large room had crashes. The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was 37 to 67.
Heads rested 289 times in the first two parts, and never in the large room. All three parts gave their own verdicts.

### What was broken, worst first

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 3 of 10 | 24 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P28: no `saved` is passed over | 2 of 10 | 18 times, over all readers, for such frames. Each said so, with `skips`. | X57 |
| P43: a takeover keeps the talker | 1 of 10 | 1 successor, whose predecessor's bare microphone carried a neighbour | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P20: a fault costs no right answer | 1 of 10 | That successor | A7 |
| P15: a talker's streams are linked | 1 of 9 | 1 talker, who walked to another place and back, and had a stream at each | [F4](bugs/F4-one-voice-becomes-two-people.md) |
| P48: live again within 30 s | 1 of 6 | 1 stream, whose first good second began after 34 s. Its room's heads rested 18 times meanwhile. | [C8](bugs/C8-A9-a-resting-head-keeps-its-streams.md) |
| P13: never 1 dB below the best microphone | 5 of 10 | 165 of 10,690 frames by the audit, and none of 6,492 in the large room by `micmesh check` | A7 |
| P12: a fallback is the best microphone | 3 of 9 | 7 of 544 seconds were over 6 dB below it, and the worst 11.5 dB | [X4](bugs/X4-the-best-microphone-coordinates.md) is open; five were not traced |
| P10: no frame is withheld | 9 of 10 | 9,505 frames in 408 spells, up to 26 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- Of P24's frames, 19 had no keeper, and left at most 0.13 s before their gateway was wiped. Three keepers had the other 5 while the archive was away; one was rolled back, and two were killed for good. P25 excuses all.
- P43's predecessor began as its talker's best node was cut off. Its 3 filtered frames of clear speech have the same talker as the successor's 56.
- Of P13's misses, 60 are of P15's talker: the old place's stream was muted while they spoke from the new one. 31 are in P43's predecessor. 37 are in a neighbour's speech, in a stream whose fallbacks carried that neighbour ([N133](bugs/N133-the-audit-excused-too-much.md)'s cost).
  The other 37 were not traced. The audits have 377 by the old rule.
- P12's two worst seconds are of that walker too: the new place's stream fetched its past from where they now were, as in [G1](bugs/G1-A10-where-the-talker-was.md).
- Of P10's frames, 6,309 were catching up, 2,546 were in a fault of the radio, 218 followed struck nodes, 140 waited for the lease, and 292 had no fault.

### What held

No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed. No stretch of speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes and erasures held in the 2 rooms that had them, and tokens in 1. One erasure was answered 503 and one 202. The large room broke nothing: it gained 10.1 dB, no frame was late, and its worst second offered 3,375 kbps.

- **Broken in 880001, and held here:** P4, P5, P7, P29, P40, P45, P50, P52 and P77. That run had the storm, and its heads rested more, so some of this may be chance.
- **Held in 880001, and broken here:** none.
- P29 held only narrowly: one stream's `saved` came 40 s after the last takeover. Rescue waits longer as a room grows older, which is [N330](bugs/N330-rescue-waits-longer-in-an-old-meeting.md), new. A staged room on overloaded cores then broke P29 with one wipe of the gateway.
- After the 503, an earlier stream was linked to the erased talker by its voice. Its 484 frames are withheld and in doubt, as [H4](bugs/H4-a-guessed-link-erased-a-talker.md) says: history has `deleted` gaps, and the archive keeps them. P62 does not count them.

### Did a fix cause any of it?

None was traced to one. Nothing was played at an earlier commit for comparison.

### What this run does not cover

The same as 850001. No room is older than 3 minutes, which hides half of N330's wait. No client got an `unsure` gap in the two rooms with erasures, so that part of N117's fix was not tried.

## Seed 880003, at 5f1d0d77

The run had 8 of a machine's 32 cores, and other work filled the rest. Heads rested 346 times. No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed.

| Promise | Rooms | Count | Bug |
|---|--:|---|---|
| P50: resuming misses nothing | 1 of 9 | 3 clients without `since=` missed 201 frames that were rescued later | [O260](bugs/O260-a-stream-rescued-after-a-client-read-past-it.md), new |
| P24: every live frame ends up in the archive | 3 of 10 | 49 frames | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P28: no `saved` is passed over | 1 of 10 | 3 times | X57 |
| P4: a saved frame is on two nodes | 2 of 10 | 180 frames, on keepers that were wiped 0.6 to 0.7 s before | [A11](bugs/A11-wiped-keepers-and-booted-leaders.md) |
| P11, P20 and P39: the right moment | 1 of 10 | One jump of 5.7 ms | [G3](bugs/G3-A13-clocks-kept-their-errors.md) |
| P22: a stale node does not lead | 1 of 10 | 6 times. Five are false alarms, and one was probably a slow election. | [O280](bugs/O280-a-slow-kill-was-reported-wrongly.md), new |
| P48: live again within 30 s | 3 of 5 | 7 streams | [C8](bugs/C8-A9-a-resting-head-keeps-its-streams.md) |
| P13: never 1 dB below the best microphone | 3 of 10 | 198 frames | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 1 of 9 | 1 of 382 seconds | [X4](bugs/X4-the-best-microphone-coordinates.md) is open |
| P10: no frame is withheld | 10 of 10 | 17,111 frames in 424 spells, up to 104 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

## Seed 890001, at b58c6861

It was run once, unchanged. There were 281 faults, 145 takeovers and 99,964 frames. The large room had crashes.
The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was about 50. Heads rested 284 times in the first two parts, and never in the large room. All three parts gave their own verdicts.
The causes below are read from the run's records. None was replayed, and none points to a new bug; what was not traced is named.

### What was broken, worst first

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 3 of 10 | 19 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P43: a takeover keeps the talker | 2 of 10 | 3 successors | 2 are fallbacks that carry a neighbour ([X4](bugs/X4-the-best-microphone-coordinates.md), [A7](bugs/A7-the-1-db-promise-is-missed.md)); 1 is the lab's (below) |
| P20: a fault costs no right answer | 2 of 10 | Those successors | The same |
| P15: a talker's streams are linked | 1 of 9 | 3 talkers, with two unlinked chains each | [H2](bugs/H2-A12-a-link-was-never-told.md) |
| P48: live again within 30 s | 2 of 7 | 4 streams | [C8](bugs/C8-A9-a-resting-head-keeps-its-streams.md): no node had time |
| P13: never 1 dB below the best microphone | 5 of 10 | 230 of 11,837 frames by the audit, the worst by 34.6 dB; none of 6,467 in the large room | A7, with [X5](bugs/X5-too-many-streams-in-an-echoing-room.md); 48 are the lab's |
| P12: a fallback is the best microphone | 4 of 9 | 23 of 590 seconds were over 6 dB below it, and the worst 15.3 dB | 6 are the checker's; 17 are of X4's kind, and were not traced singly |
| P10: no frame is withheld | 9 of 10 | 8,389 frames in 334 spells, up to 19.9 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md); those with no fault were not traced |

- **P24.** No keeper had synced any of the 19, and each left at most 0.08 s before its gateway was killed. 17 went with a wipe. Two (aimed scatter3, 94.46 s) left under 5 ms before a kill that kept the disk; that disk was rolled back 8 s later.
  The records cannot tell a write that took over 2 ms from a rescue that the rollback overtook. Both are X57, and P25 excuses all.
- **P43, audit benches2.** Two successors of 45.6 s have no filtered frame of clear speech. Every node had rebooted at 30 s, and the room was split from 47 s. Their fallbacks are mostly talker 1's (80 of 144, and 60 of 106), and mostly from nodes other than their predecessors' references.
- **The lab's, in audit scatter3: 1 of P43, 6 of P12 and 48 of P13.** The room was muted at 74.8 s, and unmuted at 79.3 s while its gateway was cut off, so no node heard that before 83.6 s. Node 17 had rebooted at 79.0 s, and a lab node listens from boot (`micmesh node` does not).
  So it alone recorded 79.4 to 83.6 s, and all three talkers' streams fetched from it. recheck.py takes the muted nodes for better microphones. Those 65 fallbacks also make the audit give `6445891097-…-8` to a neighbour, which accounts for its 48 misses and the takeover:
  by their filtered frames it (38) and its successor (50) are both talker 0's.
- **P15, audit horseshoe0.** Every node rebooted at 53 s while the gateway was down. The talkers were found anew, and three were never matched by voice; heads rested 32 times in that room.
- **P48.** In aimed horseshoe0 three streams had no whole good second in the 30 s, with 58% of their last frames degraded; heads rested 10 times from the last fault on. In aimed horseshoe4 one stream went back to that, with 25 rests from 137 s on.
- **P13.** 132 are in one extra stream of audit benches2 (`40277139181`, born at 89 s beside the three talkers' own), which never had a filtered frame of clear speech; 131 of them are muted frames. A7 describes this kind.
  42 are in six streams of aimed benches2, between reboots in jams, and 37 of them are muted. Those and the other 8 were not traced.
- **P10.** 5,232 frames were catching up, 1,836 were in a fault of the radio, 537 followed struck nodes, 4 waited for the lease, and 780 had no fault (up to 9.1 s old).

### What held

No saved frame was lost or changed, no label was wrong, no epoch fell, and no process crashed. No stretch of 2 s of speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes, erasures and tokens held. The large room broke nothing: it gained 8.7 dB, 0.02% of its frames were late, and its worst second offered 3,523 kbps.

- **Broken in 880002, and held here:** P28. **Held in 880002, and broken here:** none.
- The check does not reach N400 to N404, which the same tester found at this commit: no room of it has 64 streams, a narrow wire, or a gateway outage of minutes.

## Seed 890002, at 0434fd36

It was run once, unchanged. **50 promises held and 6 were broken. None of 96,462 saved frames was lost or changed.** There were 266 faults (the archive's count once in each room), 157 takeovers and 96,494 frames. The large room had partitions.
The run had 8 of a machine's 32 cores, and other work filled the rest: the load average was 27 to 46 in the first two parts. Heads rested 190 times in those, and never in the large room. All three parts gave their own verdicts.
One breach is a new bug, and was reproduced in a scripted room. The other causes are read from the run's records, and were not replayed; what was not traced is named.

### What was broken, worst first

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P2: epochs only increase | 1 of 10 | Once, a client without `epoch=` got a `groups` that was two plans older than its last | [N520](bugs/N520-a-plan-went-back-at-a-second-resume.md), new, akin to [T13](bugs/T13-an-older-plan-when-the-archive-returns.md) and [C10](bugs/C10-a-plan-that-was-never-told.md) |
| P24: every live frame ends up in the archive | 2 of 10 | 13 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P15: a talker's streams are linked | 1 of 9 | 3 talkers, with two unlinked chains each | Of [H2](bugs/H2-A12-a-link-was-never-told.md)'s kind; why no voice matched was not traced |
| P13: never 1 dB below the best microphone | 7 of 10 | 68 of 12,935 frames by the audit, the worst by 37.8 dB; 1 of 6,425 in the large room, by 1.1 dB | [A7](bugs/A7-the-1-db-promise-is-missed.md): 47 are traced, and 22 are not |
| P12: a fallback is the best microphone | 6 of 9 | 12 of 696 seconds were over 6 dB below it, and the worst 9.9 dB | Of [X4](bugs/X4-the-best-microphone-coordinates.md)'s kind; not traced singly |
| P10: no frame is withheld | 10 of 10 | 8,236 frames in 329 spells, up to 63.9 s old | [C7](bugs/C7-A6-frames-wait-for-the-lease.md); those with no fault were not traced |

- **P2, audit ring0.** No earlier run broke this promise. A gateway stored three plans at 46 s, after the archive had been away, and was wiped at 48 s. Its successor came 39 s later, and was wiped while it caught up.
  So the steady client, which gives only `from=`, had since 15 s been sent only frames that were captured before their gateway's first plan. At 98.5 s it was sent only the last of the three plans. It resumed again at 111.8 s, and was sent all three, from the first.
  While a stream that a client names has not been rescued, the client may have had any plan, and gets only the last (T13). After the rescue that doubt is gone, and the client is placed by its frames, before those plans.
  A scripted room shows just that: the same `from=` gets plan 5, and after the rescue plan 3. It does so at 6650279b and b58c6861 too, so no fix since then caused it.
  No frame's epoch fell, nor did that of any other client. The Python client gives `epoch=`.
- **P24.** No keeper had synced any of the 13, and each left at most 0.12 s before its gateway was wiped, in a fault of the radio. P25 excuses all.
- **P15, audit ring0.** Every node was wiped at 39 s, while the gateway was paused and the archive was away. The gateway was wiped at 48 s. The talkers were found anew in its absence, and never linked to their earlier streams.
- **P13.** 47 are muted frames of one successor in aimed horseshoe3, which lasted 8 s and had no filtered frame of clear speech. Its 29 audible frames are a bare microphone, and 16 of them are mostly a neighbour's.
  45 of the misses are in that neighbour's speech, and none is in its own talker's. A7 describes this kind. Of the audit's other 21, 17 are muted frames, and 11 of those are in two runs in aimed scatter2.
- **P12.** In 8 of the seconds the best node was in the stream's own group, in 1 in another, and in 3 in none. Three were of sound that was fetched 7 to 17 s late.
- **P10.** 6,163 frames were catching up, 1,793 were in a fault of the radio, 182 followed struck nodes, 22 waited for the lease, and 76 had no fault (up to 3.0 s old).

### What held

No saved frame was lost or changed, no frame's label was wrong, and no process crashed. No stretch of 2 s of speech that a living node had recorded was missing, and no takeover or plain link left a gap.
Mutes and erasures held in the 2 rooms that had them, and tokens in 1. One erasure was answered 503 and one 202. Only 8 rooms were calm for long enough to judge P48.
The large room broke only P10 and P13: it gained 3.1 dB, 8.7% of its frames were late, and its worst second offered 3,578 kbps.

- **Broken in 890001, and held here:** P20, P43 and P48. Their causes are still open, and heads rested less, so that may be chance. **Held in 890001, and broken here:** P2.
- No check counts this: around P2's breach, that client got nothing for 17 s, over two connections, while the lab's recorder got frames. It lacked plans, and [docs/reference/live-api.md](../docs/reference/live-api.md) lets such a client wait for the archive. Why it waited so long was not traced.
- The fix of O301 and an amendment of O322 came after this run.

## Seed 910001, at b2e07e51

The first run on the orders as facts. It was run once, unchanged. **38 promises held and 18 were broken.** There were 311 faults, 163 takeovers and 84,952 frames. The large room had the storm. No process crashed.
**The run was starved.** It had 7 of a machine's 32 cores, five other busy processes shared those, and the load average was 30 to 87. Nine rooms lacked processor time throughout, and 99.7% of their frames were degraded,
so they say almost nothing about P13, and little about P14, P15 and P43. The causes are read from the records, and none was replayed.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P5, P77: a saved frame is never lost | 1 of 10 | 1,653 frames were missing from the run's copy of the archive. No order had destroyed them. | [R91](bugs/R91-sound-that-awaited-a-search-was-called-deleted.md), new, and since fixed |
| P24: every live frame ends up in the archive | 8 of 10 | Those, and 109 more | Of [X57](bugs/X57-live-frames-with-no-copy.md)'s kind, but for P25's |
| P25, P26, P7, P44: only faults take a live frame, and no gap is left | 3 of 10 | R91's frames. In one room, 26 frames that no keeper had synced left in a jam, up to 4 s before the gateway was wiped. In another the archive has a hole of 1.0 s. | Of [B13](bugs/B13-A3-live-frames-in-a-jam.md)'s kind. Neither room had finished saving when the run ended. Not traced further. |
| P23: speech that a living node recorded is in some stream | 4 of 9 | 8 stretches, the longest 10.3 s | Two are in R91's room, and three follow a reboot of the nodes while the gateway was away. Not traced. |
| P27, P29, P50, P20: `saved` comes, and soon, and a client is told of the close | 7 of 10 | `saved` came up to 141 s late. Six rooms had not closed when the lab stopped them. | Starvation, probably |
| P21, P48: the room is live again | 9 of 10 | Nothing was filtered | Starvation |
| P52: a `gap` comes only in history | 1 of 9 | 8 `deleted` gaps, at a talker's erasure | Frames that were on their way at the order. 419c8d74 also broke it. |
| P22: a stale node does not lead | 2 of 10 | Twice. No client's epoch fell. | [A11](bugs/A11-wiped-keepers-and-booted-leaders.md) |
| P13: never 1 dB below the best microphone | 2 of 10 | 6 of 29 frames in the audits, and 95 of 2,175 in the storm | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P10: no frame is withheld | 10 of 10 | 13,399 frames in 748 spells | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

No frame changed, no label was wrong and no epoch fell. Mutes, erasures and tokens held, though neither erasure had finished by the end.

## Seed 910002, at e52198d8

It was run once, unchanged. **41 promises held and 15 were broken. None of 99,405 saved frames was lost or changed.** There were 292 faults, 172 takeovers and 99,456 frames. The large room had crashes.
The run had 8 of a machine's 32 cores, one of them shared at first, and the load average was 18 to 60. The nine smaller rooms lacked processor time for half the run or more, and 48% of their frames were degraded. The large room lacked none.
R92 was reproduced in a scripted room. The other causes are read from the records.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P62: an erased talker's sound leaves the archive | 1 of 2 | 2,330 frames were still there 77 s after a 503, when the run ended. They were withheld. | The search waited, as documented: for the archive, then for saving, and then for a server that stayed dead. |
| P50, P20: resuming misses nothing | 3 of 9 | The `saved` of each stream's last 22 frames before that erasure, and of P25's frame. One client missed 6 plans. | [R92](bugs/R92-no-saved-for-frames-that-were-searched.md), new. The plans were not traced. |
| P24: every live frame ends up in the archive | 5 of 10 | 39 frames. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md) |
| P25: only faults take a live frame | 1 of 10 | One of those. It left as a jam began, with an archive server down, and 1.8 s before its gateway was wiped. No keeper had synced it. | Of [B13](bugs/B13-A3-live-frames-in-a-jam.md)'s kind; not traced |
| P28: no `saved` is passed over | 2 of 10 | 12 times, over all readers | Frames of P24, probably |
| P7: no gap | 2 of 10 | 3 `damaged` gaps for P25's frame, and 12 `unsure` ones while the archive was away | The documents allow the second kind, which the audit does not know. |
| P52: a `gap` comes only in history | 1 of 9 | 18 `deleted` gaps, after an erasure | As in 910001 |
| P46: a takeover comes before its successor's frames | 1 of 10 | Once, by 9 s. The client resumed over five quick kills of the gateway, two with its disk rolled back. | Probably [R93](bugs/R93-a-takeover-in-a-page-that-was-never-stored.md). It was last seen at 0b20f5c. |
| P43, P20: a takeover keeps the talker | 1 of 10 | 4 successors | Not traced |
| P15: a talker's streams are linked | 1 of 9 | 1 talker | Of [H2](bugs/H2-A12-a-link-was-never-told.md)'s kind |
| P48: live again within 30 s | 2 of 7 | 4 streams | [C8](bugs/C8-A9-a-resting-head-keeps-its-streams.md): heads rested 27 times in those rooms |
| P13: never 1 dB below the best microphone | 9 of 10 | 103 of 14,787 frames in the audits, and 1 of 6,567 in the large room | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 5 of 9 | 18 of 521 seconds | Of [X4](bugs/X4-the-best-microphone-coordinates.md)'s kind |
| P10: no frame is withheld | 9 of 10 | 7,308 frames in 307 spells | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

No label was wrong, no epoch fell, no process crashed, and no speech that a living node had recorded was missing. Mutes and tokens held, and no client was served erased sound.
The large room broke only P13: it gained 10.1 dB, no frame was late, and its worst second offered 3,809 kbps.

- Two runs at 419c8d74, on a busy machine too, broke 13 and 14 promises. P7, P25 and P46 were not among them.
- 6a4f86db, which changes how frames are acknowledged while the past is fetched, came after this run. No room of the check has two proxies, a restored folder or a wrong date.

## Seed 930001, at f3ed8c02

It was run once, unchanged. **45 promises held and 11 were broken. None of 100,698 saved frames was lost or changed.** There were 251 faults, 167 takeovers and 101,797 frames. The large room had partitions.
The run had 8 of a machine's 32 cores, and the load average was 8 to 41. Six of the nine smaller rooms reported a lack of processor time, though those cores were only 48 to 84% busy. In the nine, 32% of frames were degraded. No head rested.

**Every room used a pair of heads, and none ever had a head for each group.** That was `--heads auto`'s choice, also in the large room, whose cores were about 20% busy. The audit's rooms had a single head for 23 to 38 s of 180, and the aimed ones for 1 to 14 s.

No breach is of a new kind. The causes are read from the records, and none was replayed.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 5 of 10 | 1,119 frames, where 910002 had 39. No stream has the moments of 1,024, which are about 16 s of one room. | Faults destroyed every copy of 1,087. The other 32 are of [X57](bugs/X57-live-frames-with-no-copy.md)'s kind. P25 excuses all. |
| P62: an erased talker's sound leaves the archive | 1 of 2 | 626 frames were still there 86 s after a 503, when the run ended | As in 910002, and as documented: the search waited, at the last for a server that stayed dead. |
| P50, P20: resuming misses nothing | 2 of 9 | In that room, three clients that asked for the past got no frame from the order on. In both, the steady client lacked the frames of P7's gaps. | The same wait. [docs/manual/meetings.md](../docs/manual/meetings.md#erasing) says that such a client is closed with 1013. |
| P7, P44: no gap, also across a takeover | 2 of 10 | 27 `unsure` gaps, over all readers. Two left the steady client a hole of 0.32 s at a takeover. The archive has that sound. | As in 910002: the documents allow them while an erasure waits. |
| P28: no `saved` is passed over | 1 of 10 | One frame, for three readers | Probably that room's one frame of P24 |
| P15: a talker's streams are linked | 1 of 9 | 1 talker, after an unmute | Of [H2](bugs/H2-A12-a-link-was-never-told.md)'s kind; not traced |
| P13: never 1 dB below the best microphone | 5 of 10 | 52 of 20,115 frames in the audits, the worst by 26.0 dB, and 1 of 6,002 in the large room. All are muted frames. | [A7](bugs/A7-the-1-db-promise-is-missed.md). 45 are in one extra stream beside its talker's own, as in [X5](bugs/X5-too-many-streams-in-an-echoing-room.md). |
| P12: a fallback is the best microphone | 3 of 9 | 5 of 409 seconds, the worst by 8.0 dB | Of [X4](bugs/X4-the-best-microphone-coordinates.md)'s kind; not traced singly |
| P10: no frame is withheld | 10 of 10 | 7,120 frames in 317 spells, up to 22.9 s old. 14 had no fault. | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

- **P24, audit benches2.** The whole archive was away from 102 to 130 s. At 122 s the gateway's disk was rolled back, and 18 of the 20 living nodes were wiped. The other two were wiped at 128 s. Two or more keepers had synced each of the 1,087 frames, and none was called saved.
- **P24, the other 32.** No keeper had synced 31, which left at most 0.06 s before a kill of the gateway. For 18 its disk was wiped or rolled back. For 13 it was kept, and a standby took over: one such gateway never came back, and the other led again for only 3 s. The last frame was not traced.
- **P50.** While an erasure waits, a resuming client gets no live sound either, however long that takes. The steady client went on.

No label was wrong, no epoch fell, no process crashed, and no stretch of 2 s of speech that a living node had was missing. Mutes and tokens held, and no client was served erased sound.
The large room broke only P10 and P13. It gained 1.3 dB, and 8.2% of its frames were late; 890002's, another room under the same faults, had 3.1 dB and 8.7%.

- **Broken in 910002, and held here:** P25, P43, P46, P48 and P52. Only 5 rooms were calm for long enough to judge P48. **Held in 910002, and broken here:** P44.
- The large room's worst second offered 4,161 kbps, which is over the channel's 4,000 (890002: 3,578). The check judges P17 by the mean, which was 2,893.
- The audit counts 43 of 231 links as `wrong_links`, which is no breach. Those that were read have a stream with under 1 s of clear filtered speech. None of 109 links that filtered speech could judge joined two people.
- No room of the check has two proxies, and none lasts long enough for sound to move to the store. Fixes of the survey, the search and the end of a feed came after this run.

## Seed 460001, with sound moving to the store

This was an earlier audit by the store's author, and no run of the check: `python -m audit --moves --rooms 1 --seconds 720 --seed 460001`. It had 135 faults and 33,912 frames, and the room was starved for 551 s. No saved frame was lost.

| Breach | Count | What the verdict says | In 930001 |
|---|--:|---|---|
| `resume_incomplete` | 31 | The steady client never got the `saved` of 1,243 frames of five streams, and the other readers lacked most of those. No client was told that the room had closed. | Not seen. Its 98 are all of three clients that waited for an erasure, and 460001 had none. |
| `never_worse` | 10 | Nine are muted frames | The same kind, 52 times |

**The first is not traced, and 930001 does not clear it.** By the times in their ids, all five streams began while the whole archive was away, from 15 to 156 s. So their `saved` had nine minutes in which to come, and starvation may not be the cause.
No outage of the archive in 930001 is over 28 s. Two leads are [Q600](bugs/Q600-published-frames-never-get-their-saved.md), and the [store's limit](../docs/internals/archive.md#limits) on frames that were stored early. The same seed without `--moves` has not been run.
A cause was found later: [Q601](bugs/Q601-a-client-gave-up-on-saved.md).

## Seed 950001, at d0f3e5cf

It was run once, unchanged. **44 promises held and 12 were broken. None of 111,057 saved frames was lost or changed, and no process crashed.** There were 275 faults, 152 takeovers and 110,911 live frames. The large room had crashes.
The run had 8 of a machine's 32 cores, and the load average was 36 to 71. A test suite shared them for the first minute, before any room played; samples every 10 s show no lasting use by others while rooms played.
They were about 80% busy in the first two parts, and 23% in the large room. Two of the nine smaller rooms reported a lack of processor time. In the nine, 41% of frames were degraded. No head rested.

Each of the 12 has been broken before. The causes are read from the records, and none was replayed.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P62: an erased talker's sound leaves the archive | 1 of 2 | 336 frames were still there 105 s after a 503, when the sound ended. They were withheld. | As in 930001, and as documented: the search waited, at the last for a server that stayed dead. |
| P50, P20: resuming misses nothing | 4 of 9 | In that room, three clients were closed with 1013 again and again, from 147 s on. In two rooms clients lacked the frames of P7's gaps. In two more, three clients without `epoch=` each missed a plan. | The same wait, and [C10](bugs/C10-a-plan-that-was-never-told.md) |
| P7, P52: no gap, and a `gap` only in history | 2 of 10 | 380 `unsure` gaps, over all readers. They cost one steady client 998 frames that were fetched late, which the archive has. In the other room, 16 gaps were live. | The documents allow them while an erasure waits. |
| P24: every live frame ends up in the archive | 3 of 10 | 25 frames, where 930001 had 1,119. Other streams have all their moments. | [X57](bugs/X57-live-frames-with-no-copy.md): no keeper had any, and each left at most 0.04 s before a kill of its gateway. P25 excuses all. |
| P43, P20: a takeover keeps the talker | 1 of 10 | 1 successor | It is P13's second stream, below. Only fallbacks say whose it is. |
| P40: a late frame is marked | 1 of 10 | 4 frames of one slot reached a client that had just resumed after 0.48 s | Akin to [X56](bugs/X56-a-frame-behind-a-burst-of-saved.md) |
| P15: a talker's streams are linked | 2 of 9 | 4 talkers | Of [H2](bugs/H2-A12-a-link-was-never-told.md)'s kind; not traced |
| P13: never 1 dB below the best microphone | 9 of 10 | 585 of 18,292 frames in the audits, where 930001 had 52. 503 are muted, and the worst is by 34.5 dB. The large room had 1 of 6,719, by 1.01 dB. | [A7](bugs/A7-the-1-db-promise-is-missed.md), with [X5](bugs/X5-too-many-streams-in-an-echoing-room.md) |
| P12: a fallback is the best microphone | 5 of 9 | 9 of 443 seconds, the worst by 10.7 dB | Of [X4](bugs/X4-the-best-microphone-coordinates.md)'s kind; not traced singly |
| P10: no frame is withheld | 10 of 10 | 9,847 frames in 336 spells, up to 74.7 s old. 239 had no fault. | [C7](bugs/C7-A6-frames-wait-for-the-lease.md); those with no fault were not traced |

- **P50, the plans.** A new gateway's first plan reached live clients 1.3 and 3.7 s after its date in the archive, where `PlanPacer` presumes 0.1 s. A client whose last frame lay between the two was taken to have it.
  So C10 needs no gateway to die with the plan untold. In the aimed rooms 44 of 176 plans took over 0.1 s. Clients with `epoch=` missed none there.
- **P40.** The frames came behind 102 `saved` and 18 late frames, which is just too few for a ping. That whole burst arrived 0.29 s after the client had connected, while the steady client was served as usual. The records cannot tell whether the proxy or the client stalled.
- **P13.** 245 are in a stream of aimed benches2 whose filtered speech is one talker's, and whose fallbacks are mostly another's; all are in that other's turns.
  154 are in a talker's second stream in audit benches2, which had no filtered frame of clear speech after a takeover at 113 s. That talker got a new one only at 153 s. 87 are in extra streams of aimed horseshoe4. The other 99 were not traced.

No label was wrong, no epoch fell, and no stretch of 2 s of speech that a living node had was missing. Mutes and tokens held, and no client was served erased sound.
The large room broke only P10, with two frames, and P13. It gained 10.6 dB, 0.1% of its frames were late, and its worst second offered 3,847 kbps.

- **Broken in 930001, and held here:** P28 and P44. **Held in 930001, and broken here:** P40, P43 and P52. Only 6 rooms were calm for long enough to judge P48.
- No check counts these three. In audit horseshoe0, eight frames that the archive had reached keepers, and got their `saved`, only at the close, 130 s late; why was not traced.
  That room's steady client got no frame for 29 s around an 8 s outage of the gateway, where the recorder waited 10 s; 890002 had the like.
  And after reconnecting, clients got the `saved` of 177 frames for which they had had an `unsure` gap, since the door remembers gaps only within a connection.
- **Not covered:** transcripts, captions, their links, Wi-Fi, slow boards, `doctor`, loudspeakers, the client's folder of an export, two proxies and the store. [audit/PROMISES.md](../audit/PROMISES.md#later-promises) says what checks most of those. The fixes of H103, O361, U14 and U60 came after this run.

### The same aimed rooms at cc0e9a8e

They were then played once at the earlier commit, to see whether P13's count and the slow plans were new. Neither is. That run was starved in all five rooms, and **a coordinator crashed in it**, by [H104](bugs/H104-a-talker-recalled-twice-crashed-the-coordinator.md), which d0f3e5cf has too.

| Five aimed rooms | cc0e9a8e | d0f3e5cf |
|---|--:|--:|
| Misses of P13 | 319 | 350 |
| Degraded frames | 42% | 41% |
| Live frames that the archive lacks | 44 | 25 |
| Plans that were told over 0.1 s after their date | 44 of 185 | 44 of 176 |
| The slowest of those | 1.5 s | 6.9 s |
| Clients that missed a plan | 0 | 3 |
| Late frames with no mark | 0 | 4 |

One pair of runs cannot say whether the last three rows differ by chance.

## The checks of 0.4

Each seed was written here before its run.

| Seed | What is played |
|---|---|
| 960001 | `python -m audit --boards --heads 2 --rooms 2` |
| 960002 | `python -m audit --moves --heads each --rooms 1 --seconds 720` |
| 960011 to 960019, in turn, as time allows | A venue with two proxies, captioners and a store, and later phones |
| 960101 | The whole check, unchanged, after the last change of behaviour |
| 960102 | Then `python -m audit --boards --heads 2 --rooms 2` |
| 960103, 960104 | And the venue: with nodes after an upgrade, and with phones |

[audit/PROMISES.md](../audit/PROMISES.md#the-venue) describes the venue, whose judges are new. They found six bugs:

| Bug | What a user met |
|---|---|
| [X80](bugs/X80-a-repeated-correction.md) | A repeated request replaced a later, confirmed correction. |
| [X81](bugs/X81-a-search-that-is-not-whole.md) | A search missed new lines, and called itself whole. |
| [X82](bugs/X82-a-client-of-two-proxies-hangs.md) | A client of two proxies hung for good. |
| [X83](bugs/X83-erased-frames-called-damaged.md) | `verify` called erased frames damaged. |
| [X84](bugs/X84-captions-before-a-mute-leave-the-screens.md) | The last captions before a mute left the screens when the gateway restarted. |
| [X85](bugs/X85-captions-shown-twice.md) | Screens showed four lines twice, after every proxy and archive server had died. |

### Before the last change

These had three cores, two of which other work filled, and 960002 ran beside the trial and 960011. So their rooms were starved, and say nothing of gain or lateness. **No saved frame was lost or changed, and no process crashed.**

| Seed | Commit | What | Faults | Saved frames | Broken |
|---|---|---|--:|--:|---|
| 960001 | 69f8f4e6 | Two rooms of slow boards on Wi-Fi | 58 | 14,857 | 44 live frames that faults took, whose moments other streams have; 56 misses of 1 dB; 26 late frames with no mark; three missed plans; withheld frames; no good frame at either room's end. None was traced. |
| 960002 | 69f8f4e6 | Sound moving to the store | 120 | 22,450 | See below. |
| 1 | 69f8f4e6 | A trial of the venue, not written down first | 0 | 1,533 | X80 |
| 960011 | f23e2874 | The venue, after an upgrade | 31 | 7,078 | X80 to X83. No good frame at the end, and no turn that could be judged. |
| 960012 | f6fc71e3 | The venue, with phones, for 200 s | 27 | 5,790 | X80 and X84 |
| 960013 | 714306e2 | The venue, for 720 s | 99 | 21,344 | X80 and X84. And a proxy, at the instant of thawing, accepted a room's link that had been revoked 10 s before. |
| 960014 | 665ade92 | The venue, with X80 to X83 fixed | 30 | 7,110 | Nothing |

**960002 ended before it had recovered.** Its gateway was away from 380 to 682 s, and came back with an empty disk; the sound stopped at 720 s. By the close it had fetched the outage only as far as 448 s, so 88 s of speech that living nodes had were in no stream.
Faults took 84 live frames. The 1,230 behind those holes are in the archive, but got no `saved`, since a hole waits for a minute after a takeover. One stream had no `end`, and clients rightly got no code 1000.
[460001](#seed-460001-with-sound-moving-to-the-store) looked the same. The audit's long outage grows with the run, and its calm end does not. Whether that room would have caught up was not tried.

**The checks had faults of their own.** In 960001 and 960002 the visitor did not wait for its proxy to start, so no token was tried; the records were judged afterwards. It now waits.
The trial misread guests' links. In 960011 the judge took the upgraded meeting's 530 frames for lost, though its export had them all, and took a line for lost because screens round its time.
Its screens also used the meeting's code, which a restored proxy changes, so they saw only 36 s. Up to 960013, a search that said it was not whole counted as wrong; it is now asked again.

### Seed 960101, at 4a9b6ce4

It was run once, unchanged but for the visitor's wait. **45 promises held and 11 were broken. None of 103,506 saved frames was lost or changed, and no process crashed.** There were 280 faults, 200 takeovers and 103,583 live frames. The large room had the storm.
The run had 8 of a machine's 32 cores, and the load average was 44 to 79. In samples every 10 s, others never took over 0.4 of a core there; one test shared them for 15 s while the first rooms were rendered. Six of the nine smaller rooms still reported a lack of processor time. No head rested.

Each of the 11 has been broken before. The causes are read from the records, and none was replayed.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P24: every live frame ends up in the archive | 6 of 10 | 53 frames, where 950001 had 25. Other streams have all their moments. | Of [X57](bugs/X57-live-frames-with-no-copy.md)'s kind. P25 excuses all. |
| P50, P20: resuming misses nothing | 3 of 9 | One client missed two plans. Two missed 21 and 1 `saved`, of frames that they had and that the archive has. | The plans are of [C10](bugs/C10-a-plan-that-was-never-told.md)'s kind. For the rest, see below. |
| P28: no `saved` is passed over | 2 of 10 | Those 21, and 13 cases over all readers in the room that is jammed and wiped | The 13 are probably at that room's frames of P24, and at the one above. |
| P29: `saved` comes soon | 1 of 10 | 4 frames of that room, by up to 121 s | Not traced |
| P43, P20: a takeover has a fault, keeps the talker and closes the earlier stream | 1 of 10 | 1 of the storm's 59 takeovers | Not traced |
| P22: a node catches up before it votes | 1 of 10 | 1 node led with an old epoch. No client's epoch fell. | Of [A11](bugs/A11-wiped-keepers-and-booted-leaders.md)'s kind |
| P15: a talker's streams are linked | 2 of 9 | 3 talkers | One is P13's extra stream. The others were not traced. |
| P13: never 1 dB below the best microphone | 8 of 10 | 319 of 17,610 frames in the audits, where 950001 had 585. The storm had 80 of 2,023, the worst by 30.7 dB. | [A7](bugs/A7-the-1-db-promise-is-missed.md). 284 are muted frames of one talker's second stream, as in [X5](bugs/X5-too-many-streams-in-an-echoing-room.md). |
| P12: a fallback is the best microphone | 3 of 9 | 9 of 394 seconds | Of [X4](bugs/X4-the-best-microphone-coordinates.md)'s kind; not traced singly |
| P10: no frame is withheld | 10 of 10 | 416 spells, up to 64.8 s old. 10 frames had no fault. | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) |

**The missed `saved`.** Both clients had just been sent a dead gateway's frames, lost the connection before those frames' `saved`, and resumed with `from=` alone. Of those they were then sent only the last frame's. No client with `saved=` missed any. No test shows this yet.

The storm's room had a gain of -8.2 dB, 40% of its frames were late, and its worst second offered 4,262 kbps.
**Broken in 950001, and held here:** P7, P40, P52 and P62. **Held in 950001, and broken here:** P22, P28 and P29.

### The new checks, at 4a9b6ce4

These three ran side by side on the same 8 cores, once each. **No saved frame was lost or changed, no live frame was missing from the archive, and no process crashed.** One room of 960102 lacked processor time.

| Seed | What | Faults | Saved frames | Broken |
|---|---|--:|--:|---|
| 960102 | Two rooms of slow boards on Wi-Fi, with two heads | 64 | 15,421 | P4: 188 frames were called saved at one moment, on a keeper that had been rolled back 2.4 s before ([A11](bugs/A11-wiped-keepers-and-booted-leaders.md)); the archive has them. P39: one jump of 2.1 ms, not traced. P13: 20 of 4,077 frames. P10: 36 spells. |
| 960103 | The venue, after an upgrade from 0.3.1 | 34 | 7,683 | X85 |
| 960104 | The venue, with phones | 32 | 7,068 | Nothing |

**Not covered:** a bucket as the store, splits of the venue's network, a real recogniser's words, the phones' page and C client, and phones whose clocks drift. One change to the source came after these runs: 69df1f46, which opens a phone's silent microphone again.

## Seeds 581003 to 581005

Each was played once, on six cores, from a frozen copy of the code. Rooms, faults, clients and judges were the check's own, but one to three rooms played at a time, and each batch had all the archive's faults.
Tests and scripts shared those cores at times. **None was clean. No process crashed, and no saved frame was lost or changed outside an erasure.**

| Seed | Commit | Heads, priorities | Large room | Saved frames | Rooms short of processor time | Broken |
|---|---|---|---|--:|--:|---|
| 581003 | a3792274 | Usual | Storm | 98,961 | 2 | 15: P7, P10, P12, P13, P15, P20, P24, P27, P28, P39, P40, P45, P48, P50, P62. The visitor did not finish, so P69 and P70 were not covered. |
| 581004 | f0fd1512 | A head for each group | Crashes | 105,190 | 0 | 17: P4, P7, P10, P12, P13, P15, P20, P24, P28, P29, P38, P39, P44, P48, P50, P62, P63 |
| 581005 | f83683ec | Nodes at the gateway's priority | Partitions | 98,217 | 5 | 14: P5, P7, P10, P12, P13, P15, P20, P24, P25, P29, P42, P43, P50, P62 |

| Promises | Where | Cause, as read from the records |
|---|---|---|
| P7, P20, P27, P29, P45, P50, P62 | 4 of the 6 rooms with an erasure | Its search waited for 40 to 100 s, and the run ended before the chair could settle its doubts ([ST6](bugs/ST6-an-erasure-waits-for-the-second-look.md)). The judge is right: sound was withheld, and the chair does settle what it is shown. |
| P62, P63 | 581004, 247 frames | The meeting listed kept sound as erased ([ST5](bugs/ST5-kept-sound-was-listed-as-erased.md)). Fixed after these runs. |
| P5, P7, P25 | 581005, 10 frames | An erasure took 1.4 s to be answered, and took the talker's speech until 0.8 s into that time, with its margin. The judge allows only what was said before the request. The order took effect within its request, so we hold the judge too strict. It was not changed. |
| P24, P28 | 581003, 4 frames | Three keepers had synced them. The gateway died for good, and half the nodes were wiped before another led ([X57](bugs/X57-live-frames-with-no-copy.md)). |
| P4, P7, P24, P28, P29, P44 | 581004, 117 frames | Two servers were away, one gateway was wiped and the other died for good, and 16 nodes were wiped 2 s after the next takeover. Five `saved` behind the hole came at the close, and named keepers that were gone by then. |
| P24, P42, P50 | 581005, 1,817 frames | The archive was away for 29 s, and the gateway and every node were then wiped. The room also never closed, and four of those streams got no `end`: two servers had restarted and the third died, so the gateway waited for that one ([Q605](bugs/Q605-no-close-after-a-long-run-of-faults.md#a-room-whose-gateway-and-nodes-had-all-been-wiped)). |
| P24 | 581005, 1 frame | Its gateway was wiped during a fault of the radio. |
| P20, P50 | 581005, one aimed room | Clients were not told that the room had closed. Its batch lacked processor time, as in [Q605](bugs/Q605-no-close-after-a-long-run-of-faults.md). Not traced. |
| P40 | 581003, 2 frames at 363 ms | That client had the frame before them in 13 ms, and another client had them in 4 ms. It probably stalled itself. |
| P38, P39 | 581004, 1 frame | It was placed 11.8 ms off, and neither neighbour was. Not traced. |
| P12, P13, P15, P39, P43, P48 | | Not traced here. P39 and P48 broke twice in the room whose nodes reboot into jams. |

**Why a storm's frames are late.** In 581003, by the frames that the recorder got, 10% were captured while the gateway was killed or paused, and 10% in the 2.5 s after, while it took over and caught up.
9% came over 4.5 s late, of which about half were blind time that was fetched into nameless streams 100 s later. 7% had other causes. That room was not short of processor time.

An earlier run's client that lacked 8.8 s at a takeover could not be traced, since its record is gone. In 581003 one lacked 10 s there, and ST6 was the cause.

**The scripts of SA3, SA4, SA5 and CO1** each ran three times at f83683ec, and none showed its bug. Their rig needed `--trust` for the nodes and `--no-tls` for the servers, and nothing else.

## Seeds 592001 and 592002

Both were played once at 0daaa5f5, with the check unchanged, on 8 of a machine's 32 cores. 592002 was cut short for lack of time, and 592003 was not played. The causes are read from the records, and none was replayed.
Three changes to the source came while they ran: 6fb94758, 001d58a1 and 17fbd36c. No run here has those.

### Seed 592001, at 0daaa5f5

**48 promises held and 8 were broken. None of 103,604 saved frames was lost or changed, every live frame is in the archive, nothing was heard or kept from a mute, and no process crashed.** There were 270 faults and 209 takeovers. The large room had the storm.
The load average was 14 to 54. A test suite shared the cores during the audit, whose four rooms each lacked processor time for 100 s or more of 180. The five aimed rooms lacked it for 43 s or more, and the large room never. Heads rested twice.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P62: an erased talker's sound leaves the archive | 2 of 2 | 3,162 frames were still there when the sound ended, 61 to 108 s after three erasures were answered 503 | Each search waited for a gateway and for saving ([ST6](bugs/ST6-an-erasure-waits-for-the-second-look.md)), and then for a server that stayed dead ([KN14](bugs/KN14-what-an-erasure-cannot-do.md)). |
| P50, P20: resuming misses nothing | 2 of 9 | In those rooms the steady clients lacked 487 and 217 frames, and the readers of history 4,916 and 1,940. Streams had no `end`, and no client was told of the close. | ST6 and KN14: every such stream began before its room's last erasure, and was withheld for it. |
| P7, P45: no gap at a plain link | 2 of 10 | 3 gaps of 3.3 to 6.0 s, for live clients of those rooms. The archive has none. | The same. Each gap spans an erasure's order. |
| P13: never 1 dB below the best microphone | 5 of 10 | 11 of 16,703 frames in the audits, and 134 of 1,629 in the storm, where 125 are in two streams | [A7](bugs/A7-the-1-db-promise-is-missed.md) |
| P12: a fallback is the best microphone | 1 of 9 | 1 of 522 seconds, by 7.8 dB, in a jam | Of [X4](bugs/X4-the-best-microphone-coordinates.md)'s kind |
| P10: no frame is withheld | 10 of 10 | 11,775 frames in 462 spells, up to 110 s old. 240 frames had no fault. | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) and [KN31](bugs/KN31-frames-wait-with-no-fault.md). All 29 spells of over 25 s are of nameless streams. |

No client got a frame of an erased talker's past after the 503. The run's export has those frames, since the lab copies what is withheld too ([R91](bugs/R91-sound-that-awaited-a-search-was-called-deleted.md)). No erasure ended, so this run does not show that one destroys the right sound.

| Part | Gain | Degraded frames | Late frames | Availability |
|---|--:|--:|--:|--:|
| The audit | -7.1 dB | 45% | 40% | 73% |
| The aimed rooms | -6.2 dB | 43% | 40% | 69% |
| The storm | -8.1 dB | 63% | 44% | 77% |

Gain counts only frames that came on time. *Availability* is the share of a room's seconds, after its first 10 and outside mutes, of which the steady client got some frame within 250 ms. The storm's client is its recorder.
With so many frames degraded, P13 had less to judge than in a calm room.
The storm's worst second offered 4,230 kbps.

### Seed 592002, at 0daaa5f5, cut short

Only the audit's four rooms were played. The script was stopped once the audit had its verdict, and the third checker was then run by itself on the same record.
**43 promises held, 9 were broken, and 4 were not covered. None of 32,833 saved frames was lost or changed outside an erasure, nothing was heard or kept from a mute, and no process crashed.** There were 126 faults and 76 takeovers.
The load average was 6 to 29, and the judges of 592001 shared the cores for two minutes. Three rooms lacked processor time for 29 s or more. The gain was -5.8 dB, 36% of frames were degraded and 35% late, and availability was 75%.

| Promise | Rooms | Count | Cause |
|---|--:|---|---|
| P62: an erased talker's sound leaves the archive | 1 of 2 | 3,352 frames were still there 46 s after a 503, when the sound ended. No client got the talker's past meanwhile. The other room's erasure did take its sound. | ST6 and KN14, as in 592001 |
| P50, P20: resuming misses nothing | 1 of 4 | In that room the steady client lacked 873 frames, and the reader of history 4,540. None was told of the close. | The same |
| P42: a stream has an `end`, or is taken over | 1 of 4 | 6 times, in that room | Probably the same; not traced |
| P7, P45: no gap | 2 of 4 | 2 gaps of 0.26 s at that room's erasures. In a room with no orders, the client that joins late lacked 26.7 and 23.6 s across two takeovers (P7 only). | The first two are probably ST6. The others lie before that client joined, at 69 s: on resuming at 140 s it was sent streams of 38 to 43 s, but not the start of their successors. **Why was not traced.** |
| P13: never 1 dB below the best microphone | 3 of 4 | 77 of 9,215 frames | A7 |
| P12: a fallback is the best microphone | 2 of 4 | 3 of 176 seconds, the worst by 17.7 dB, all in faults of the radio | Of X4's kind |
| P10: no frame is withheld | 4 of 4 | 103 spells, up to 80 s old | C7 and KN31 |
