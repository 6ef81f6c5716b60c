*Current.*

# Moments that only a silent node has, and frontiers that nobody remembers

## The problem
About 1% of lasting schedules failed because a stream waited 120 s for a dead node. The others had rebooted or been paused, so
only that node could have some moment. Promise 3 allows `lost` only where no living node recorded it, and a dead node looks
like one that is cut off. Every later frame of the stream waited too, though the gateway could have had it at once.

| Option | What happens |
|---|---|
| Wait 120 s, then `lost` | Fails `progress` if the node is dead, and `order_lost` if it is cut off for longer (332325). |
| Wait less | Fails `order_lost` at any shorter cut. |
| `lost` at once, and a linked stream later | The frame says something false. |
| End the stream, and let all of its rest wait unannounced (b379a57) | Hid the wait, and forgot the rest if the gateway died. |
| **End the stream at the hole, go on after it, and announce the hole as owed** | Only sound that cannot be had waits, and no frame says that nobody recorded it. |

Nobody is presumed dead any more. The price is a change of stream at each such hole, and that nodes keep their audio on disk while it is
owed, for up to 45 minutes. One run each of blackout-one-dead, on virtual time:

| | `delay_p99_ms` | `recovery_s` | `lost` frames | `unlinked_stream_changes` | `wrong_same_talker` |
|---|--:|--:|--:|--:|--:|
| Waiting (8bacfd9, LibriSpeech) | 93,310 | 12.9 | some | 0 | 0 |
| Stepping over (training voices) | 193 | 4.0 | 0 | 0 | 2 |

The two wrong links are of 4 s after the blackout, in which no plan named any talker. Those fallbacks carry whoever spoke. They always did,
but as the tail of a long stream they did not count.

## A successor with no frames
A successor that could fetch nothing used to publish one `lost` frame, which was false if a node had recorded it (301387, 220). It now has only an `end`.

The same form settles a second conflict. When every node that heard the last announcement has rebooted, and the last frames went with
them (322012), nothing says how far the predecessor came. A successor cannot then be sure to leave no gap *and* to repeat under 1 s.
So it does not promise to: the takeover is empty, and the talker goes on under a plain link from the last frame that is known.
A listener then hears what is repeated, since only takeovers are stitched. Our first rule, doubt unless most nodes remember, took the
seam out of three kinds of takeover that had had none. The archive and the gateway's own journal now count as witnesses too.

## Why a gateway that no two nodes hear still stops
The design would have it publish on. But let it do so for 10 s, with the archive away, and then lose its disk. Those frames were not
emitted within 1 s of the loss of its keepers, so promise 2 is broken. No one else knows how far it came, so its successor repeats 10 s, and promise 3
is broken too. It cannot know beforehand whether it will be struck. Stopping costs only time: the frames follow, degraded.

For the same reason no gateway that publishes at once can stop at the very instant of a cut. It learns of that when its lease runs out.
Of 224 live frames that faults destroyed in 205 schedules, 137 came in the second before a fault, 48 had had two keepers, 39 came in the second after a cut, and none later.

## Gaps
History shows a `gap` wherever the archive has a later frame, an `end`, a summary or a takeover's `from_seq`. It now does so also for a stream with no frame
left (403419). A frame is stored only once a frontier has passed it: before, the last saved ones could vanish behind the
takeover (405026). That costs `saved` 60 ms, from 353 to 412 at the median in a stubbed room. What remains are runs in which the archive, the gateway and all or most nodes lose their disks and their memory together. Nothing that survives has
heard of those frames, so no history can name them. The explorer counts them as `saved_destroyed_without_trace`, and fails on any other missing `gap`.

## Saving in a jam
thin-radio ends in a jam of 450 kbps, and left up to 280 live frames unsaved. Frames were then 2 to 5 s late, so they went to the keepers whole, at about 35
a second where three talkers make 47. But in a jam only references send, and keepers overhear those. A repeat is needed because the queue dropped
a datagram, not because the audio was missed. Runs on virtual time, with the training voices:

| In a jam | Unsaved at the end, seeds 9101 to 9103 |
|---|---|
| Late frames and all repeats go whole | 275; 0; not run |
| Repeats go without audio, late frames whole | 0; 280; not run |
| **Both go without audio, three times in four** | 0; 0; 0, all saved within 6 s |

## What else the explorer found

| Seed | What was wrong |
|---|---|
| 401076 | A stream that was to go on after a takeover was forgotten if its gateway died before its first frame. Announcements now name it. |
| 404154 | A plain link is part of its stream's first frame, and was lost with it. The frontier now carries it too. |
| 404202 | A gateway that went on from its journal did not look for holes before the journal's last frame. |
| 322391 | A stream was never taken over, since a new coordinator had drawn its plan id again. |
| 332325 | A node had let go of a moment, and said that it had never recorded it. |
| 413084 | A single stream 250 s behind was too few frames to be split, and took over 30 s to catch up. |
| 404202, again | Room time changed while a successor waited for its first frame, and its slots were then of the old time base. |
| 420204 | The one node that remembered the last announcement told it once, unheard, to a leader that was then replaced. It now tells it until it is heard. |
| 422333 | A candidate raised its term after it had asked, so it had not shut out a rival that led in between. |
| 431108 | A stream that opened before news of its predecessor came was never linked to it. |
| 411140 | For 42 destroyed frames, 150 s were fetched again. Holes over 10 s apart now get a stream each. |

## Every run
All on virtual time, with the checks as they stood then. Every seed that failed was played again after the mends.

| Code | Seeds | Brief; lasting | Failed | What they were |
|---|---|---|---|---|
| Drafts | From 400000 and 410000, twice | 104; 101 at most | 0; 2 | The first form of the new check on holes also asked for moments in which no plan named the talker. |
| A draft of a60f420 | From each thousand of 401000 to 404000, and of 411000 to 414000 | 1,733; 1,714 | 10; 13 | 13 failed that form of the check, and some of them rightly (401076). Three had no `gap` and no trace. The rest are above, and in [changed-checks.md](changed-checks.md). |
| a60f420 | From 405000 and 415000 | 83; 79 | 0; 0 | |
| A draft of bab3f94 | From each thousand of 420000 to 423000, and of 430000 to 433000 | 1,940; 1,917 | 2; 2 | 420204, 422333 and 431108. In 430123 the check asked for a `gap` that no gateway could know of. |
| A later draft | From 440000 and 450000, with those four | 65; 63 | 0; 0 | |
| A later draft | From 500000, only schedules that strike the gateway and most nodes | 1,568; 516 | 1; 2 | All three were the check's mistakes: 500954, 506600 and 505355. |

**The judged run** is of brief seeds 600000 to 602499 and lasting seeds 610000 to 612499, written down before any was played.
At e0239fb, **4,998 of the 5,000 passed, one failed, and one did not finish**. Neither showed a fault of the mesh, but it is not a clean run.

- 610136 failed `order_takeover`. A rival started while the leader was frozen, so the standby took over and then the rival. The explorer had counted one fault, and now counts two where that happens.
- 612284 was stopped after 20 minutes, and again after 8. The explorer's client read the whole history four times a second while a server was silent. It now reads again only when a server returns.

Both pass on e0239fb with those two changes to the explorer. Of the other 4,999:

| | Frames |
|---|--:|
| Heard by the client | 3,752,851 |
| Live, never saved, and excused by promise 2 | 5,297 |
| Of those, with no linked stream, since no node that lived on had surely recorded them | 2,776 |
| Saved, and then destroyed on every disk, in 10 schedules | 761 |
| Of those, with a `gap` in history | 548 |
| Of those, with no trace (600062, 611080 and 611230) | 213 |

Eight streams vanished with every frame and got no `end`. Later commits have had only some 100 schedules, from 620000 and 630000, and none failed.

**A second judged run**, at ec3dfbd, is of brief seeds 700000 to 702499 and lasting seeds 710000 to 712499, written down before any was played.
**Three failed, and none is mended.** Faults destroyed 482 saved frames, and all have a `gap`; 7,024 live frames were never saved.

| Seed | Broke | What happened |
|---|---|---|
| 700756 | Promise 2, seen as `progress` | In a jam of 376 kbps, 13 frames were still on no two keepers when their gateway was wiped, 1.4 s after it had sent them. Their sound came in linked streams. The lease asks that keepers have heard an announcement, and not that they have the frames. |
| 710802 | `order_repeat` | Every node and the gateway were off for 17 s, and the successor repeats over 1 s. Not traced. |
| 711623 | `order_degraded` | The gateway was cut off for 20 minutes. A stream of the last seconds of that does not match its `captured_at`, probably by the gateway's drift. Not traced. |

The count of faults in a frozen takeover was tightened afterwards (8da0760). Of the 57 schedules that it touches, 56 pass again, and 712468 was not played to its end.

## Without faults, and after restarts
Seeds 301 to 308, one run each on virtual time. The rooms had LibriSpeech, and ran at a draft of bab3f94. `benchmarks/restarts.py` ran at e0239fb.

| | Mean | Worst seed |
|---|--:|--:|
| `late_share`, wifi | 0.0001 | 0.0004 |
| `late_share`, seminar | 0.0013 | 0.0025 |
| `unsaved_live_frames`, both | 0 | 0 |
| The slowest `saved`, with two keepers dead and four restarts | 1.9 s | 2.4 s |

In those rooms `saved_p99_ms` was 735 to 876. Thirteen of the 16 runs broke the 1 dB promise, by 1 to 49 frames, and none broke another.
