*Current.*

# The check of the promises for 0.5

It is [the same check](promise-checks.md) as before, by somebody who wrote none of the system. It sees 56 promises. Four seeds were played before the last fixes, and [two more on the release](#again-after-the-last-fixes). All were written down beforehand, and every run is on this page.

**No run was clean.** No saved frame was lost or changed, nothing was heard or kept from a mute, and no process crashed.
The first four seeds found four new bugs. [PR1](bugs/PR1-a-stall-moved-an-erasure-back.md) let out 0.2 s of an erased talker, and is fixed. The other three lose no sound. Of those, [PR3](bugs/PR3-a-new-twin-took-saved-as-had.md) is fixed too.
The last two seeds broke 12 and 13 promises. [Three of those](#breaches-that-the-earlier-seeds-did-not-have), P8, P22 and P63, had held before, and are not fully traced. P63's sound was said after its talker's own erasure.

The aim was to break only P12, P13 and P15, P10 where no gateway could publish, and P24 where faults took every copy. **That aim is missed.**

## The runs

| Seed | Commit | Heads | Cores | Large room | Faults | Saved frames | Broken, of 56 |
|---|---|---|--:|---|--:|--:|---|
| 751001 | 17097e7d | `auto` | 8 | Storm | 324 | 103,139 | 11: P7, P10, P12, P13, P15, P20, P28, P29, P42, P50, P62 |
| 751002 | b056a9c6 | `each` | 8 | Crashes | 288 | 102,598 | 9: P7, P10, P12, P13, P15, P20, P24, P50, P52 |
| 751003 | af7ce890 | `auto` | 8 | Partitions | 258 | 100,433 | 16: P4, P7, P10, P12, P13, P15, P20, P24, P27, P28, P29, P39, P42, P45, P50, P62 |
| 751004 | 17097e7d | `auto` | 2, shared | Storm | 71 | 4,090 | Only its large room could be judged: P7, P10, P24, P25, P26, P27 |
| 751004, one room again | b056a9c6 | `auto` | 2, shared | | 33 | 4,472 | P10, P20, P21, P42, P43, P50, P62 |

The cores were 8 of a virtual machine's 32, whose others ran tests. The load average was up to 330, much of it the starved seed's.

**What was changed in the check.** No judge was. The script passes `--heads` on. Eight cores were too few for the audit's four rooms in 751001, so from 751002 on they played two at a time, with their own faults and orders, and each pair with all the archive's faults.
Those pairs and the large rooms did not lack processor time. **The five aimed rooms still did.** With `each`, 206 of 447 plans with three streams or more had over two heads, and in the large room all did.

**The starved seed was too starved.** Its four audit rooms, of 95 nodes, gave 1,309 frames and no `saved`, and its aimed rooms no frame at all. At least five of those nine archives had no sound, so the judges stopped with no verdict.
Both chairs were still giving an order when the run ended, and failed. So one audit room was then played alone on the same two cores.

| Seed | Part | Short of processor time, s of each room | Gain, dB | Counting late frames | Misses of 1 dB | Ghosts | Degraded | Late |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 751001 | Audit | 64 or more | -5.9 | -1.1 | 111 of 6,742 | 12 | 34% | 29% |
| | Aimed | 46 or more | -3.0 | 3.2 | 10 of 9,824 | 2 | 38% | 34% |
| | Storm | | -8.2 | | 1 of 2,039 | 8 | 47% | 34% |
| 751002 | Audit, first pair | | -5.0 | 1.8 | 2 of 5,255 | 3 | 36% | 36% |
| | Audit, second pair | | -2.2 | 4.6 | 26 of 5,593 | 1 | 22% | 22% |
| | Aimed | 65 or more | -3.3 | 2.7 | 176 of 11,353 | 1 | 42% | 37% |
| | Crashes | | 11.2 | | 2 of 6,818 | 0 | 2.3% | 0.2% |
| 751003 | Audit, first pair | | -11.7 | -4.2 | 0 of 2,295 | 3 | 58% | 58% |
| | Audit, second pair | | -4.7 | -2.6 | 67 of 4,181 | 4 | 26% | 15% |
| | Aimed | 42 or more | -6.9 | 2.1 | 3 of 9,097 | 2 | 46% | 41% |
| | Partitions | | 2.2 | | 3 of 6,321 | 1 | 18% | 9.3% |
| 751004 | Storm | 200 | -21.9 | | 0 of 47 | 4 | 94% | 82% |
| | One audit room | 181 | -14.3 | -9.1 | 0 of 262 | 0 | 88% | 59% |

Gain counts a late frame as silence, and these rooms spend much of their time with no gateway. With so many frames degraded, P13 had little to judge.

## Each breach, and its cause

### Faults of the product

| Promises | Where | What happened | Cause |
|---|---|---|---|
| P62 | 751001, one room | `room.flac` had 0.2 s of an erased talker from before the order. | [PR1](bugs/PR1-a-stall-moved-an-erasure-back.md), fixed in b056a9c6. The ceiling was 0.23 s below the floor there. Of the six erasures in later runs, none was below. |
| P50, P20; once P27 | 751001 and 751003, two rooms each | Clients were closed with 1000, and eight nameless remarks were stored afterwards. | [PR2](bugs/PR2-a-room-closed-before-its-second-look.md). Only a lab's room closes so. |
| P28 | 751001, one client | A new twin passed over 16 `saved`. | [PR3](bugs/PR3-a-new-twin-took-saved-as-had.md) |
| P50, P20 | 751002, one room | History lacks the takeover of a stream with no frames. | [PR4](bugs/PR4-an-announced-end-lost-its-link.md) |
| P62, P50, P20, P42; once P7 and P45 | 751001 and 751003, one room each | An erasure never ended. Its sound stayed on the disks, clients lacked the meeting's past, and none was told of the close. | The proxy's log says that it waited for the server that had died for good ([KN14](bugs/KN14-what-an-erasure-cannot-do.md)). By the proxy's orders, every reported frame of a stream was withheld. |
| P29 | 751001 and 751003, one room each | 571 frames reached clients with their `saved` up to 44 s beyond the bound. | They were withheld for an erasure, whose search waited 85 and 108 s for saving to catch up ([ST6](bugs/ST6-an-erasure-waits-for-the-second-look.md)). |
| P4 | 751003, 3 frames | Half a second after its takeover, a twin called them saved on a node that had been wiped 10 s before. The archive had them. | They name the keepers of the archive's record, as in [A11](bugs/A11-wiped-keepers-and-booted-leaders.md). Why those were not counted again was **not traced**. |
| P24, P28 | 751003, 243 frames; 751002, 1 frame | They were live, and are not in the archive. | Faults took every copy, and P25 held. In 751003 the archive was away while a gateway was wiped and the keepers were rolled back or wiped ([X57](bugs/X57-live-frames-with-no-copy.md)). |
| P39, P20 | 751003, one aimed room | Sound jumped three times, by 2.7 to 3.5 ms. | Each time every node had just rebooted in a jam ([G3](bugs/G3-A13-clocks-kept-their-errors.md)). |
| P10 | Every room | 26,173 of the three seeds' 306,602 frames were withheld, up to 64 s. 18,709 were catching up, 6,086 were in a fault of the radio, and 464 had no fault. | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) and [KN31](bugs/KN31-frames-wait-with-no-fault.md). The judge already leaves out the times at which no gateway could publish. |
| P12, P13, P15 | | 12 of 1,189 seconds of fallback; 401 of 69,518 frames; and 13 talkers. | [X4](bugs/X4-the-best-microphone-coordinates.md), [A7](bugs/A7-the-1-db-promise-is-missed.md) and [H2](bugs/H2-A12-a-link-was-never-told.md). **Not traced singly.** |

### A judge that does not know what the documents say

These count as broken above, and no judge was eased.

| Promises | Where | What happened |
|---|---|---|
| P7, P50 | 751002, two rooms; 751003, one | After an erasure, clients got an `unsure` gap for sound that was [in doubt](../docs/manual/meetings.md#in-doubt), mostly nameless remarks. The audit allows that only where the talker's own frames suggest speech, and the third judge knows no doubts. |
| P52 | 751002, two rooms | A live client got a `gap` for frames that an erasure had taken or withheld before they could be sent. |
| P62 | 751003, one room | The erasure ended 19 s after the sound, and left doubts that the chair had no time to see. The run's copy has withheld sound too. By the proxy's orders every reported frame of a stream was withheld, and so was the room track at each of six times that we looked at. |
| P62 | 751001, 5 frames | The erased talker's first frame after each of two unmutes was unjudged, so the audit took it for speech. By the truth they were silent. |
| P7 | 751001, 69 frames | The erasure took effect 1.8 s into its request, and the audit allows it only what was said before the request was sent. |

### Lack of processor time

| Promises | Where | What happened |
|---|---|---|
| P7, P24 to P27 | 751004's storm | No frame reached the client after 56 s. The storm wipes the gateway every 23 s, and no later one rescued the 343 frames that keepers had ([O303](bugs/O303-a-starved-venue-ends-unsaved.md)). None had been called saved. The export was not whole. |
| P20, P21, P42, P50, P62 | 751004's audit room | Its erasure was still waiting for saving at the end, with its sound withheld, and no frame of the last 12 s was good. |
| P43 | The same | A twin took over with no fault of the leader, a second into a split of the nodes. It may be [TW2](bugs/TW2-takeovers-on-a-busy-host.md), and was not traced. |

## This round's promises

[audit/PROMISES.md](../audit/PROMISES.md#later-promises) now lists those of the room track, the twin and two versions in one room. Timetables and calls were not built.
`python -m audit.track_and_twin` was written for the first two, and read the records of the smaller rooms.

| Promise | Outcome |
|---|---|
| The room track has every moment that a living node had. | Held in 28 rooms, with 4,387 s of track. It lacks 49 s, which no node had for a minute. |
| It is the microphone that it names, and is in no stream. | Held, in 3,351 pieces. |
| It has nothing of a mute. | Held in all 7 rooms with mutes. For erasures, see P62 above. |
| An export is whole only if the track covers the listening. | **Broken 12 times,** by 1.4 to 4.5 s, where every node rebooted. That is the documented limit of a run's copy, which has no orders. So these runs cannot show whether a true meeting's export is right. |
| A twin takes over within a frame. | **Broken at 10 of 18 lone faults of the leader.** From 1 to 24 frames were late, and the oldest was 0.73 s old. One leader that no node heard was replaced only after 1.1 s. |

In eight of those ten the twin emitted its first frame in time. In seven, that frame then took 0.16 to 0.55 s to reach the client. In a run's first 40 s it took 0.02 to 0.04 s.
So resuming a client at the new leader seems to grow slower as a room gains a history. **That was not traced,** and most of those rooms lacked processor time.
It was traced later, and the cause is not the room's age: the judged client gives no `saved=`, and so waits for the archive at a second takeover ([PR5](bugs/PR5-a-resume-waits-for-the-archive.md)).

Its first form had faults of its own. It matched the track by the greatest product and not the best fit, in all frequencies, and in pauses, for which the codec spends few bits. It also counted nameless remarks as a takeover's late frames.

**Two versions in one room held.** `python -m benchmarks.rolling_upgrade` ran once at af7ce890, and replaced 13 programs during a meeting. Of 4,166 frames none was late and 34 were degraded, and its judge found no breach.
It has six nodes, no other fault and no mute, and it and its judge are by the system's own authors.

## Again, after the last fixes

Somebody else, who also wrote none of the system, played two more seeds at 34df379d, the release. They were written down beforehand, and each ran once, side by side.
The script and the judges were as for 751001, so the audit's four rooms played at once.

| Seed | Heads | Cores | Large room | Faults | Saved frames | Broken, of 56 |
|---|---|--:|---|--:|--:|---|
| 863100 | `auto` | 16 | Crashes | 295 | 101,480 | 12: P7, P8, P10, P12, P13, P20, P24, P27, P28, P45, P50, P62 |
| 863101 | `each` | 16 | Partitions | 261 | 100,948 | 13: P7, P10, P12, P13, P15, P20, P22, P24, P29, P45, P50, P62, P63 |

**No saved frame was lost or changed, nothing was heard or kept from a mute, and no process crashed.** The aim is missed again.
The machine's 32 cores had nothing else to do but judge, and were under a third busy on average. Five of the 20 rooms still lacked processor time, for 10 s at most.

| Seed | Part | Short of processor time, s | Gain, dB | Counting late frames | Misses of 1 dB | Ghosts | Degraded | Late |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 863100 | Audit | 0 | -3.6 | 1.3 | 25 of 10,234 | 5 | 27% | 22% |
| | Aimed | 9 or 10, in three rooms | -4.3 | 3.1 | 23 of 10,973 | 3 | 40% | 37% |
| | Crashes | 0 | 12.4 | | 1 of 6,691 | 0 | 1.9% | 0.0% |
| 863101 | Audit | 0 | -7.2 | -0.5 | 19 of 8,957 | 5 | 35% | 33% |
| | Aimed | 4 and 7, in two rooms | -5.6 | 2.7 | 49 of 9,943 | 0 | 39% | 36% |
| | Partitions | 0 | 2.5 | | 3 of 6,474 | 1 | 14% | 8.0% |

The aimed rooms were about as often late as on 8 cores, so that seems to come from their faults, and not from the shortage.

### Breaches that the earlier seeds did not have

None is known to come from the last fixes, but these seeds were not played at an earlier commit.

| Promises | Where | What happened | Cause |
|---|---|---|---|
| P63, P62 | 863101, one room | A talker was erased at 99.5 s, and spoke on. At 131.1 s the chair erased a nameless remark, which a link had joined to that talker 0.3 s before. The remark went. The talker's 138 frames from 101 to 122 s stayed, with no doubt, and a client read them later. 115 frames of others from those moments stayed too. | All of it was said after that talker's own order, which [erases only up to its moment](../docs/manual/meetings.md#erasing). The meeting listed the remark as a talker of its own, and the audit takes the last order's time for both. Whether the link should have put that speech in doubt was **not traced**. |
| P8 | 863100, one aimed room | A client joined 0.07 s after a successor's only 15 frames, and got its link and its `end`. It resumed with `from=` alone, and got those frames 70 s after that `end`. Nothing was lost. | Of [LJ1](bugs/LJ1-a-late-joiner-got-an-earlier-stream.md)'s kind, and **not traced** in the source. The room had no twin, which PR3 and PR6 need. |
| P7 | 863101, one room | A client that joined late was sent three earlier streams, and so had holes of about 30 s. | [LJ1](bugs/LJ1-a-late-joiner-got-an-earlier-stream.md) |
| P22 | 863101, one node | It led with an old epoch, 4 s after every living node had rebooted. No client's epoch fell. | Of [A11](bugs/A11-wiped-keepers-and-booted-leaders.md)'s kind, and **not traced**. |
| P45 | One room of each seed | Six pairs of streams with plain links share from 1.2 to 5.6 s. | Both rooms lost their gateway while the archive was away, or just after. [A8](bugs/A8-gaps-and-repeats-at-plain-links.md) allows a successor in doubt to repeat. **Not traced singly.** |

### The others

| Promises | Where | What happened | Cause |
|---|---|---|---|
| P62, P50, P20, P7, P27 | 863100, one room | An erasure never ended. Clients that resumed lacked the meeting's past, and were not told of the close. A nameless remark of 15 frames got no `saved`. | The proxy's log says that it waited for saving, and then for the server that had died for good ([KN14](bugs/KN14-what-an-erasure-cannot-do.md)). |
| P62, P50, P20, P7, P29 | 863101, one room | Likewise, and no client was told of the close. Five frames got their `saved` 1 s beyond the bound. | It waited for the archive, and then for saving ([ST6](bugs/ST6-an-erasure-waits-for-the-second-look.md)). Why it had not ended 79 s after the order was **not traced**. |
| P7, P50 | One more room of each seed | After an erasure, clients got an `unsure` gap for sound that was in doubt. | [As before](#a-judge-that-does-not-know-what-the-documents-say), the judges allow less doubt than the documents. |
| P24; once P28 | 863100, 58 frames; 863101, 26 | They were live, and are not in the archive. Other streams have all their moments, and none had been called saved. | Each time the gateway died for good while the archive was away, or 0.5 s before, and P25 held ([X57](bugs/X57-live-frames-with-no-copy.md)). |
| P10 | Every room | 14,735 of 202,531 frames were withheld, up to 61 s. 9,120 were catching up, 4,598 were in a fault of the radio, and 301 had no fault. | [C7](bugs/C7-A6-frames-wait-for-the-lease.md) and [KN31](bugs/KN31-frames-wait-with-no-fault.md). **Not traced singly.** |
| P12, P13, P15 | | 22 of 952 seconds of fallback; 120 of 53,272 frames; and 2 talkers. | [X4](bugs/X4-the-best-microphone-coordinates.md), [A7](bugs/A7-the-1-db-promise-is-missed.md) and [H2](bugs/H2-A12-a-link-was-never-told.md). **Not traced singly.** |

In the two rooms whose erasure never ended, the run's copy still has the sound. By the proxy's orders every reported frame of a stream was withheld.
So were 279 of the 297 reported frames of a room track. The other 18 are withheld if they are of the gateway that had just begun to lead, which we did not confirm.

**The room track** held in all 18 smaller rooms, with 2,767 s of track and 2,868 pieces. It lacks 14 s, in five holes, each where every node rebooted. Each time the run's copy was called whole, as before.
**A twin was late at 7 of 18 lone faults of the leader.** Four times the oldest frame was under 0.5 s old, which fits [PR5](bugs/PR5-a-resume-waits-for-the-archive.md). The others were 1.2, 3.0 and 4.5 s, and at the last no twin took over, in a split room with ten nodes dead.
None of those rooms lacked processor time, and **none of the seven was traced.**

## Not covered

Only 863100 and 863101 have the changes that came after af7ce890, and neither had the storm. They did not aim at the last fixes, and no run gives `archive delete` or `upgrade` a late server (CI4, CI5). The rolling upgrade was not played again.
The venue's audit, the stories and an upgrade from 0.4.1 were not played, nor was the project's own strict judge.
