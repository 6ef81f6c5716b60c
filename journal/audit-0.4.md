*Current.*

# Judging the new saving and failover

The gateway now publishes at once, each stream has one author, and the archive is a union of segments. The three checkers
were brought up to the new promises from the requirements alone, before that code existed, by someone who wrote none of it.
[docs/reference/measures.md](../docs/reference/measures.md#what-a-fault-excuses) has the rules, and [PROMISES.md](../audit/PROMISES.md) the list.

## Seeds, written down before any was run

| Round | Brief schedules | Lasting schedules | Audits |
|---|---|---|---|
| For finding bugs, as often as need be | 0 to 9999 | 0 to 9999 | 800001 to 800009 |
| First | 300000 to 302499 | 310000 to 312499 | 810001 to 810010 |
| Second, after the last fixes | 320000 to 322499 | 330000 to 332499 | 820001 to 820010 |
| Closing, by someone who wrote none of the system or the audit: once each | | | 830001 to 830010 |

## Where it stands

**Neither the explorer nor the audit is clean.** In the second round, at b35bec1, 12 of 5,000 schedules failed, and 29 of
the audit's 40 rooms had a breach other than of the 1 dB promise. In both rounds no frame had two contents, no node was in two
groups, and no muted sound was heard. No audit lost a saved frame, but one schedule did. Later commits have had
[a short third round](#a-third-round-of-audits) and [a fourth](#a-fourth-round-of-audits), in which 14 of 40 fresh rooms had a breach.
In [the closing audits](#the-closing-audits), at 64004a3, 11 of 40 had one.

## The explorer

These are the first two rounds. [holes.md](holes.md) has the mends and the runs since.

Every fault strikes as it was drawn. The limit for catching up has lost its extra 120 s, no dead server is brought back,
and each of the 14 sabotages in `tests/lab/test_fuzz.py` takes out one thing.

| Run | Seeds | Failed | What they were |
|---|---|--:|---|
| First draft | brief 0-319, lasting 0-73 | 12, 17 | An epoch was shared by two sets of ids; streams got no successor; two candidates took one stream over three times; history told a `saved` that one server had. Of the lasting ones, 14 were a crash of the lab's liar. |
| Second draft | brief 2000-3499, and most of lasting 2000-2499 | 2, 14 | A `saved` was never told; a stale summary caused a second takeover; a stream waited for a dead node. |
| **First round**, a draft of 650de53 | 2,500 brief, 2,500 lasting | **8, 43** | 24 had a stream that did not end, and all 12 that were traced were waiting for a node that had gone for good. In 10 a gateway that came back from a partition deposed a healthy leader. b379a57 mended the second. It only hid the first, which is [open again](one-author.md#known-limits). Nine were the explorer's mistake (below), and were not played again. |
| **Second round**, b35bec1 | 2,500 brief, 2,500 lasting | **2, 10** | See the next table. |

These are open, unless a row says otherwise. `micmesh explore --seed N --schedules 1` plays one, with `--lasting` for those from 330000.

| Seeds | What happens |
|---|---|
| 331503 | **Mended since, and it now passes.** Twelve saved frames were lost: one segment rotted on all three servers while the gateway was down. The new gateway believed its label, and told the keepers that the archive had the frames. Each term's first survey now reads the last five minutes whole. With eight talkers the survey takes 3.1 s where it took 0.8 s (`benchmarks/archive_year.py`, one day, one run each), and rescue waits for that reading. |
| 301247 | **Frames carry another moment's sound**, in the successor of a stream from before every node was wiped. |
| 331081, 331127 | After a one-way partition of 11 minutes, the room is not live within 30 s. |
| 330533, 331520, 331925 | After a blackout, with a node gone for good, an old stream gets no end in time. |
| 331831 | The client is never told `saved` for three frames, which two servers have. The explorer's client reads history only once it is sure, which with one server gone for good and two restarted is never. The live API does not wait (`waits=False`), and read that way the schedule passes. The explorer is unchanged until that has had a second reader. |
| 322012, 330907, 300721, 302303 | A takeover repeats over 1 s, where the nodes that knew the frontier have rebooted. |
| 330792, 332325, 301387, 301961 | Frames are `lost` though a living node recorded them. |
| 301621, 302055 | The sound of one or two destroyed frames is not fetched again. |
| 322391 | A stream gets no end in time, which was not traced. |
| 220, with `--lasting` | At 6d8bd8d, outside both rounds: two frames are `lost` though a living node recorded them. |

In the second round faults took every copy of 4,398 live frames, of 3.9 million. In 14 schedules they took every copy of
994 saved ones. **History has a `gap` for only 40 of those.** The explorer asks for one only where the archive has later
frames of the stream. A stream that makes up the past is announced only once it has a frame, so the explorer cannot see that it
may wait 120 s for a silent node. At b35bec1 every stream that waited so became one of those. **That has been removed, so about 1%
more of the lasting schedules fail than the second round shows** ([one-author.md](one-author.md#known-limits)).

## The audits

Each is four rooms for 180 s, as real processes on an 8-core virtual machine, with LibriSpeech, and was run once. A breach
counts once for each reader that saw it. A trial on seed 800001 came first: its chair crashed on the new stream ids.

| At 01d5fe5 | Faults | Frames | Unsaved live frames | Missed 1 dB | Other breaches, in 34 rooms |
|---|--:|--:|--:|---|---|
| 810001 | 126 | 37,439 | 4 | 57 of 6,705 | `erased_but_served` 22, `order_gap` 1, `resume_incomplete` 14, `saved_out_of_order` 4 |
| 810002 | 137 | 38,676 | 11 | 226 of 7,855 | `erased_but_kept` 314, `order_emitted_at` 3, `order_gap` 2, `resume_incomplete` 16, `saved_moment_missing` 7 |
| 810003 | 131 | 39,559 | 0 | 57 of 9,348 | `order_repeat` 9, `order_takeover` 3, `resume_incomplete` 3 |
| 810004 | 126 | 35,748 | 196 | 85 of 7,546 | `order_lost` 3, `resume_incomplete` 14, `saved_out_of_order` 27 |
| 810005 | 132 | 38,640 | 42 | 135 of 6,085 | `erased_but_kept` 95, `order_jump` 5, `order_repeat` 56, `order_takeover` 3, `resume_incomplete` 17, `saved_out_of_order` 12 |
| 810006 | 115 | 33,523 | 26 | 54 of 10,188 | `order_degraded` 1, `order_takeover` 1, `resume_incomplete` 7 |
| 810007 | 124 | 27,748 | 178 | 92 of 7,419 | `order_lost` 6, `order_takeover` 1, `resume_incomplete` 9, `saved_moment_missing` 26, `saved_out_of_order` 14 |
| 810008 | 127 | 34,573 | 16 | 164 of 6,545 | `erased_but_served` 325, `resume_incomplete` 4 |
| 810009 | 126 | 38,858 | 49 | 208 of 7,386 | `erased_but_kept` 146, `order_gap` 1, `resume_incomplete` 93, `saved_out_of_order` 2 |
| 810010 | 129 | 36,413 | 975 | 48 of 7,126 | `order_lost` 3, `order_repeat` 48, `order_takeover` 4, `resume_incomplete` 2, `saved_live_not_archived` 58, `saved_out_of_order` 4 |

| At b35bec1 | Faults | Frames | Unsaved live frames | Missed 1 dB | Other breaches, in 29 rooms |
|---|--:|--:|--:|---|---|
| 820001 | 132 | 33,524 | 74 | 513 of 8,259 | `order_degraded` 1, `order_gap` 4, `order_lost` 4, `order_takeover` 6, `resume_incomplete` 15, `saved_out_of_order` 1 |
| 820002 | 129 | 32,346 | 290 | 200 of 8,121 | `erased_but_served` 56, `order_unfinished` 1, `resume_incomplete` 2 |
| 820003 | 118 | 36,829 | 22 | 255 of 6,180 | `erased_but_kept` 320, `order_degraded` 1, `order_takeover` 1, `resume_incomplete` 5, `saved_out_of_order` 5 |
| 820004 | 128 | 39,319 | 33 | 196 of 6,616 | `erased_but_kept` 25, `resume_incomplete` 13 |
| 820005 | 119 | 36,150 | 2 | 367 of 5,678 | `labels_same_talker` 7, `order_lost` 3, `order_takeover` 1, `resume_incomplete` 10 |
| 820006 | 126 | 39,705 | 5 | 211 of 6,718 | `labels_same_talker` 8, `order_takeover` 1, `progress` 1 |
| 820007 | 114 | 39,318 | 0 | 145 of 6,924 | `labels_same_talker` 10, `order_lost` 10, `order_takeover` 2, `progress` 1, `resume_incomplete` 82, `saved_live_not_archived` 3,594 |
| 820008 | 138 | 33,820 | 7 | 85 of 4,967 | `order_gap` 4, `order_takeover` 2, `resume_incomplete` 7, `saved_live_not_archived` 6, `saved_moment_missing` 2, `saved_out_of_order` 1 |
| 820009 | 125 | 36,572 | 3 | 233 of 5,739 | `erased_but_kept` 32, `order_takeover` 3, `resume_incomplete` 4, `saved_out_of_order` 2 |
| 820010 | 144 | 31,234 | 1 | 60 of 5,800 | `erased_but_kept` 77, `resume_incomplete` 9 |

| Open after the second round | Seeds |
|---|---|
| **The gateway fell 15 s behind after a pause of 6 s, and stayed there**, with one server dead. Saving nearly stopped. The third round traced it. A second room had no good frame at its end either. | 820007, 820006 |
| An erased talker's speech stays in the archive, in 4 of the 20 chaired rooms, or is served for too long, in one. | 820002 to 820004, 820009, 820010 |
| Frames that miss the 1 dB promise rose from 1.5% to 3.5%, and successors that carry another talker from 2 to 12. The seeds differ, and the cause was not traced. | all |
| A resumed client lacks some `saved`, `groups`, `end` or `same_talker`. | all but 820006 |
| A successor that only closes a stream has one `lost` frame, though nodes recorded that moment. | 820001, 820005, 820007 |
| `labels_same_talker`: in the case that was traced, a stream has two plain links, after a mute and by voice. docs/reference/live-api.md no longer promises only one, so this check needs a decision. | 820005 to 820007 |
| Not traced: a takeover with no fault, holes in the archive, a stream with no end, and a few live frames that the archive lacks. | 820001, 820002, 820008 |

## A third round of audits

**These seeds had been run before, and the machine was shared** (a load of 8 to 19 on 32 cores), so this round shows less than
the others. Every run is listed. "Mended" is 6d8bd8d with the changes of ca90117 and 939a9d8, and nothing else.

| Seed | At | Faults | Frames | Unsaved live frames | Missed 1 dB | Other breaches |
|---|---|--:|--:|--:|---|---|
| 820003 | 6d8bd8d | 118 | 37,514 | 5 | 149 of 7,972 | `labels_epoch_down` 2, `order_gap` 6, `order_jump` 9, `order_takeover` 3, `resume_incomplete` 3 |
| 820007 | 6d8bd8d | 114 | 39,457 | 0 | 141 of 10,612 | `order_degraded` 1, `order_lost` 64, `resume_incomplete` 2 |
| 820009 | mended | 125 | 29,348 | 0 | 72 of 6,161 | `erased_but_served` 314, `labels_late` 2,967, `muted_but_heard` 225, `muted_but_kept` 45, `order_emitted_at` 2, `order_gap` 9, `order_lost` 59, `order_takeover` 1, `order_unmarked` 54,166, `progress` 4, `resume_incomplete` 1, `saved_live_not_archived` 280, `saved_not_archived` 550 |
| 820007 | mended | 114 | 37,733 | 2 | 46 of 10,020 | `order_degraded` 1, `order_takeover` 1, `resume_incomplete` 11 |

**In 820009 two clocks came apart.** In all four rooms at once, the readers' time stepped ahead of the gateways', by 13 s and later
to 75 s. The lab keeps time by the host's monotonic clock, and the readers and the proxy by its wall clock, so the machine was probably
suspended twice. Mutes and erasures would then name the wrong moments, which would explain the worst of that row. This was not shown
breach by breach, and the seed was not run again. If so, a proxy whose clock disagrees with the gateway's can do the same in a venue.

**Erasure.** No run had `erased_but_kept`. In the second round's records, what 820003, 820004 and 820010 kept lay in an outage, in the middle of the
talker's streams, which 877c6a4 covers. In 820009 the talker's *first* stream was never saved, so no hole showed. Since ca90117 a takeover's
`from_seq` says how far back to erase. Only a unit test shows that it works. A stream that is lost together with its link still shows nothing.
`erased_but_served` (820002) is open: a talker's own streams go only once their moments have been read.

**The stall of 820007** came back in part, with no breach to show it: after the pause, two streams of six stopped for 8.7 and 10.5 s.
We had guessed that resuming clients starved the gateway. But it served history throughout, and each stream stopped at a frame of its own.
Late frames go to the keepers at once, and were charged to the repair budget without limit, in a jam at 150 kbps. Until that debt had run out,
nothing was fetched or repeated. The audit does not record the debt, but a stubbed room shows the same stall: eight talkers, a pause of 6.3 s,
then 1,500 kbps (one run each, on virtual time; `tests/gateway/test_outages.py` has the first row). 939a9d8 bounds the debt at 1 s.

| The jam lasts | Most debt, before | Live again, before | Live again, after |
|---|--:|---|---|
| 3 s | 7.5 s | in 17 s | in 9 s |
| 30 s | 16.8 s | 17 s behind after 22 s | 3.3 s behind after 22 s |

Mended, no stream of that room stopped for over 0.4 s after the pause, in one run that had five streams.
With both changes, brief schedules 0 to 59 and lasting ones 0 to 19 pass. The other breaches above were not traced.

## A fourth round of audits

Each had an 8-core machine to itself, and every run is listed. The first eight served to find the causes in [resuming.md](resuming.md) and
[calendar.md](calendar.md). The last ten seeds were fresh, and **14 of their 40 rooms had a breach**: none of labels, saving, mutes or erasure.
At the drafts and at 7b8f183 the audit failed a takeover only by its filtered frames. "By all sound" is what the restored check also fails, and the 14 include it.

| Seed | At | Frames | Unsaved live frames | Missed 1 dB | Another talker, by all sound | Other breaches |
|---|---|--:|--:|---|--:|---|
| 800002 | 424c0d6 | 34,084 | 0 | 99 of 5,599 | | `order_jump` 1, `order_takeover` 2, `progress` 1 |
| 800003 | 424c0d6 | 32,140 | 556 | 106 of 6,034 | | `erased_but_served` 6, `progress` 1, `resume_incomplete` 5, `saved_out_of_order` 4 |
| 820009, with the host's time stepped by +75, -150 and +75 s | first draft | 34,458 | 1 | 89 of 6,880 | | `order_takeover` 3 |
| 820007 | first draft | 39,802 | 3 | 96 of 6,964 | | `crashed` 4 (a port was taken), `order_degraded` 1, `order_emitted_at` 1, `progress` 1, `resume_incomplete` 1 |
| 820001 | first draft | 32,467 | 0 | 159 of 9,178 | | `erased_but_kept` 18 (the audit's mistake), `order_gap` 4, `order_takeover` 1, `resume_repeat` 2 |
| 820002 | second draft | 33,996 | 438 | 280 of 9,306 | 4 | `order_degraded` 2 (the audit's mistake), `order_takeover` 2 |
| 820005 | second draft | 36,837 | 0 | 236 of 7,574 | 2 | `order_takeover` 2 |
| 820008 | second draft | 34,769 | 74 | 21 of 8,344 | 0 | |
| 825001 | 7b8f183 | 31,003 | 0 | 47 of 7,233 | 0 | |
| 825002 | 7b8f183 | 39,741 | 0 | 305 of 8,707 | 0 | `resume_incomplete` 2 |
| 825003 | 7b8f183 | 36,055 | 15 | 281 of 9,086 | 0 | `order_degraded` 1, `order_jump` 1, `resume_incomplete` 1 |
| 825004 | 7b8f183 | 33,588 | 4 | 103 of 5,538 | 0 | `order_takeover` 1 |
| 825005 | 7b8f183 | 35,846 | 169 | 119 of 7,589 | 2 | `order_takeover` 4, `resume_incomplete` 4 |
| 825006 | 7b8f183 | 39,408 | 7 | 54 of 9,500 | 0 | `order_jump` 5 |
| 825007 | 7b8f183 | 40,502 | 26 | 126 of 4,909 | 0 | `resume_incomplete` 2 |
| 825008 | 7b8f183 | 35,918 | 35 | 665 of 9,073 | 2 | `resume_incomplete` 4 |
| 825009 | 7b8f183 | 32,406 | 0 | 169 of 9,039 | 2 | `order_takeover` 1 |
| 825010 | 7b8f183 | 35,953 | 36 | 57 of 9,346 | 3 | `order_takeover` 2, `resume_incomplete` 9 |

| What they were | Seeds | State |
|---|---|---|
| A successor carries another talker: 9 of 658 takeovers by all sound, and 8 by filtered frames | 825004, 825005, 825008 to 825010 | **Open.** After a long outage much of a successor is fallback, which carries whoever spoke. |
| A resumed client is never sent nine short streams that were saved | 825010 | **Open** ([resuming.md](resuming.md#known-limits)). |
| A client lacks links of which a fault took every copy | 825005 | **Open.** |
| One node's clock is 5.5 ms out, so the sound jumps when the reference changes | 825006 | **Open.** It had rebooted into a jam 16 s before, and a round trip may leave 6 ms of doubt. That was not shown to be the cause. |
| A jump of 4.1 ms, and one frame that matches its microphone by only 9.8 dB | 825003 | Not traced. |
| The lab closed before a client had finished; a client missed a plan; the exact client stopped asking for `saved` after a `gap` | 825003, 825005, 825008, and by their look 825002 and 825007 | Mended in 64bb93d, and not audited since. |

On virtual time (`benchmarks/stubbed_audit.py`), three successive drafts had a breach in 22 of rooms 100 to 155, 7 of 200 to 247, and 6 of 300 to 347. Still open
there: frames unsynced for over 1 s behind a delay of 40 ms (310), streams or links with no copy left (110, 215, 227, 321, 324), a slow client that does not finish (242, 334), and 221.

The scenarios of faults at 64bb93d, on virtual time, once each. All others have `saved_share` 1, no unlinked change and no broken promise:
blackout-one-dead recovers in 4.0 s, gateway-away-one-dead in 12.6 s, stall-and-restart in 0.6 s and a standby in 1.2 s, and fallbacks loses 0.7 dB.

| Scenario | What falls short |
|---|---|
| power-cuts | `unlinked_stream_changes` 7, where it was 14. Three live frames are never saved, which the checker excuses. |
| stale-quorum-wiped | One live frame is never saved, likewise. |
| blackout | `unlinked_stream_changes` 1, where an hour earlier it was 0. Not traced. It recovers in 8.1 s. |
| thin-radio, one-archive-server-dead | One and two frames miss the 1 dB promise. |
| gateway-gone | With no standby it fails the check, as it should. |

## The closing audits

Seeds 830001 to 830010 were written down in 207e0ee, and run once each at **64004a3**, by someone who wrote none of the system or the
audit and changed neither. Each had an 8-core machine to itself. Later commits have not been audited.

**11 of the 40 rooms had a breach other than of the 1 dB promise. That promise was missed in 996 of 75,442 checked frames** (1.3%), in 33 rooms.
No saved frame was lost or changed, no epoch fell, no node was in two groups, and no check of mutes, erasure or tokens failed.

| Seed | Faults | Frames | Unsaved live frames | Missed 1 dB | Other breaches |
|---|--:|--:|--:|---|---|
| 830001 | 115 | 34,664 | 19 | 267 of 6,658 | `order_gap` 4, `order_takeover` 3, `resume_incomplete` 3, `saved_live_not_archived` 3, `saved_out_of_order` 3 |
| 830002 | 136 | 34,927 | 781 | 96 of 5,979 | `order_gap` 4, `order_takeover` 1 |
| 830003 | 125 | 37,797 | 31 | 101 of 9,036 | `order_takeover` 2 |
| 830004 | 135 | 33,791 | 0 | 28 of 8,038 | `order_takeover` 2 |
| 830005 | 140 | 37,069 | 12 | 181 of 5,941 | `order_takeover` 1 |
| 830006 | 123 | 33,414 | 18 | 26 of 8,876 | `order_jump` 3 |
| 830007 | 126 | 38,237 | 8 | 69 of 6,666 | `resume_incomplete` 1 |
| 830008 | 127 | 33,396 | 7 | 116 of 8,159 | |
| 830009 | 141 | 36,600 | 0 | 84 of 7,176 | `order_takeover` 1 |
| 830010 | 144 | 37,964 | 0 | 28 of 8,913 | |

By rooms: `order_takeover` 8, `order_gap` 2, `resume_incomplete` 2, and one each of `order_jump`, `saved_live_not_archived` and
`saved_out_of_order`. **All are open.** They were read from the clients' records, and not traced in the source.

| Where | What a client saw |
|---|---|
| 830002, scatter2: `order_gap` | **Four talkers lack 4.5 to 13.3 s across a takeover, live and in the archive.** One gateway was cut off, and the other was killed for good at 112.8 s. The steady client got one stream up to seq 69, then its successor with `from_seq` 278, and a `gap` only as the room closed. The nodes lost their disks at 139.8 s, which excuses the archive. That room has 744 of the unsaved live frames. |
| 830001, benches2: the four kinds other than `order_takeover` | **One live frame was never saved.** Behind a delay of 40 ms no node synced it, and its gateway died for good 1.03 s after sending it. Its sound came 21 s later in a linked stream. The `saved` of the next frame came only as the room closed, 86 s after that frame, and history has a `gap`. |
| Eight rooms: `order_takeover` | **10 of 694 successors carry another talker.** In six the two streams differ by all their sound, much of which is fallback. In four only their filtered frames differ. |
| 830006, ring0: `order_jump` | The sound jumps by 2.3 or 2.4 ms three times, between the fallbacks of nodes 7 and 19. Both had rebooted during a fault of the radio, 18 s before the first jump and 87 s before the last. |
| 830007, horseshoe2: `resume_incomplete` | A client resumed with `from=` alone across a takeover. It got the `groups` before and after one plan, and never that plan's. Frames followed that plan, so it is not the documented limit. |
| 33 rooms: `never_worse` | 738 of the misses are silent frames while their talker spoke. In all, 897 are over 3 dB below the best microphone. |

Counted, and not failed: of 357,859 frames, 30% were late, 38% degraded and 705 `lost`. Of 968 links, 185 join streams that best
match two different people. With late frames as silence, each run's mean gain was between -8.7 and -5.1 dB.

### Promises that the audit does not check

These come from holding the requirements, the README and `docs/` against the code in `audit/`. They add to
[its own list](../audit/PROMISES.md#what-no-run-shows). The project's other tests were not searched for them.
`benchmarks/beyond_the_audit.py`, at e12f4ca, read the five clients' records of the same runs for the first seven.

| Promise | What the audit does | In these records |
|---|---|---|
| A takeover's `same_talker` comes before its first frame (docs/reference/live-api.md) | It asks only that it comes. | **Broken once**, in 830004, ring2: a resumed client got the successor's frames first, and the link 20 ms later. |
| Within 30 s of the last fault, frames are on time and not degraded (docs/internals/saving.md) | One good frame of any stream will do. | **Three of 144 streams had none in the last 12 s.** In 830001, ring1, their one head rested from 12 s after the last fault ended until the end. |
| A `gap` is only in history (the interface) | It checks only the reason. | The steady client, which resumes after faults, got 49 in seven rooms. |
| An erased talker is withheld from the order on (docs/manual/meetings.md) | It allows 5 s after gateway and archive are both up. | After the answers to 20 erasures, no sound came from the streams that were listed as theirs. |
| A muted room is not heard | It counts from the confirmation, as docs/manual/meetings.md allows. | After 2 of the 14 mutes that were answered 503, clients heard under 1 s of later sound. After the 46 that were answered 200, none. |
| `on` names nodes; a node's epoch never falls while it runs; times and `active` are the same in every reading | Nothing. | No breach. |
| Every frame has true labels and sound | Only the steady client's frames are held against the truth. | 127 archived frames were not among them. |

| Not read either | Promised in |
|---|---|
| Across a *plain* link, the talker goes on, and a hole's sound is owed. The limits on gaps and repeats bind only takeovers, so a gateway that makes a plain link escapes them. | docs/internals/live.md |
| A talker who came and went during an outage gets a stream. No check asks that any one talker has a stream at all. | docs/internals/live.md |
| `borrowed` nodes are of other groups. | The interface |
| A resuming client may leave out all but 32 finished streams. `Client.frames` joins takeovers with no gap or repeat. | docs/reference/live-api.md, docs/reference/client.md |
| Closing or deleting a meeting, under faults; names return after a mute; voices are forgotten at the close; erased captions are withdrawn. | docs/manual/meetings.md |
| Mutes and erasures hold when the machines' clocks disagree. An audit has one machine. | docs/manual/meetings.md |
| Tokens hold *during* faults, and a revoked one ends within a second. Reads and refusals are logged. | docs/reference/access.md |
| Status and alarms tell the truth during faults. | docs/manual/alarms.md |

## Checks that were changed after they failed

Their author changed these, and **none has had a second reader**.

| Check | Why it was wrong | What holds it now |
|---|---|---|
| A plain frame beside a change of reference; a frame that seems cleaner than its recording; a slewing clock | [order.md](order.md#what-is-left-after-version-03) | Errors planted at 200 Hz and 3 kHz, and another node's signal, are still caught. |
| The audit's 1 dB promise in a stream's first and last frame | It filtered the cut stream against an uncut truth, so a perfect frame read 3 dB too bad. | The stream is carried on by its microphone. Bad first and last frames are planted. |
| A hole in the archive between two gateways' streams | Promise 2 lets any linked stream fill it, and the check let only a takeover. | An unlinked stream still fails. |
| A rival gateway's fault ended before the rival led; a run closed while a journal was still to be offered | Both were the explorer's own timing. | The limits are unchanged. |
| Old frames counted against recovery | The rewrite had dropped, by mistake, the explorer's exemption for frames over 45 s old. | It is back as it was. |
| `labels_other_group` | A client's epochs are no longer the plans', and not every one has a `groups`. | Such a frame is held against the plans in force. |
| A sync logged just after a kill began | A kill of 21 processes takes a moment, and the wipe follows. | A node that kept its disk still counts. |
| `saved` of erased frames, and frames from `from_seq` on | Neither is owed. | One frame more is planted. |

Two went with the promises themselves: a repeated `saved` may name other nodes, and a stream id is no longer only digits.

## Planted bugs

`python -m tests.planted_bugs` has 56. At 717d677 all but three of the guard's were caught, and those are since. Of the 28 first written for the new saving and failover, six got past
their parts' tests. Four needed a new test, and one a test file that the rig did not run. One changed nothing, and was
replaced by a bug that then needed a test too.
