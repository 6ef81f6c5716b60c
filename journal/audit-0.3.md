*Current, as a record of version 0.3.*

# The audit of version 0.3

An independent audit listed the promises afresh from the requirements and the documents
([PROMISES.md](../audit/PROMISES.md)), and made [the audit of 0.2](audit.md) harder. Talkers now lean, turn and walk,
things knock, and faults last, pair up or never end. A chair mutes and erases while they strike, and a visitor tries
tokens. It read the system's source only to trace a breach.

## Where it stands

**No run was clean.** The last six had fresh seeds: two at 6924701, where behaviour was frozen, two at 9afd1c1, and two at
6abab0e. They had 767 faults and 193,438 frames. [Two more](#two-more-runs) followed the last change to the product.

| Promise | In those six runs |
|---|---|
| Never 1 dB worse | **Missed in 219 of 46,235 frames (0.5%)**, and in every run; 23 of 14,866 at 6abab0e. 111 were in one room with a walker, where talkers had two streams. The last audits of 0.2, in stiller rooms with shorter faults, had 0 to 3 a run. |
| What a client got live is what is saved | **Broken in four runs.** In three, 301 frames were saved in another version or not at all, after the gateway lost its disk as two or more keepers lost theirs, which is [beyond the fault model](../docs/internals/live.md#what-cannot-be-survived). In the fourth, **4,788 were still unsaved when the run ended**, though two nodes should have held nearly all (finding 21). None had been called `saved`. |
| `saved` means that two nodes have synced it | **Broken for one stream that had just been erased** (finding 22). |
| A degraded frame is one microphone | **12 frames** matched theirs by 5.4 dB or more, but under the 10 that the audit asks for. |
| A client gets all that it is owed | Apart from the above, **three clients** lacked notices: a fresh one some `saved`, and two readers of history some `groups`. |
| A saved frame is never lost or changed; one group a node; epochs; live order; `late`; `lost` | Held. |
| Mute, erasure, the access log, tokens | Held. |
| A left-out talker is not heard | **One frame** was published from 20 ms after the order was confirmed. And a talker who came back under a new id was not always recognised: one of eight, in the last four runs, was heard for 25 s more. |

Nothing crashed. Gain under these faults says nothing, since a fifth to a third of the frames are late by design.

## Every run

Each is four rooms of 20 to 26 nodes, as real processes on an idle 8-core virtual machine, with LibriSpeech. Each was run
once, with `python -m audit --speech DIR --seed SEED`, two at a time on two machines. The first two used the audit of 0.2,
for 120 s. The rest lasted 180 s, and tried tokens from 630052 on. `saved_changed` and `saved_live_not_archived` count
frames; every other breach counts once for each client that saw it. One lost stretch shows as several kinds of breach.

| Seed | Commit | Faults | Frames | Missed 1 dB | Other breaches |
|---|---|---|---|---|---|
| 610052 | 7c96b6d | 60 | 24,971 | 1 of 7,496 | `crashed` 1, `labels_epoch_down` 5 |
| 610053 | 7c96b6d | 62 | 26,591 | 1 of 6,117 | `crashed` 1, `labels_epoch_down` 3 |
| 620052 | 7b0e563 | 126 | 31,935 | 161 of 8,673 | `crashed` 1, `labels_epoch_down` 5, `order_degraded` 2, `order_repeat` 12, `order_unmarked` 4, `resume_incomplete` 40, `saved_changed` 169, `saved_live_not_archived` 524 |
| 620053 | 7b0e563 | 130 | 38,916 | 22 of 7,946 | `crashed` 4, `labels_epoch_down` 4, `order_degraded` 4, `order_repeat` 8, `resume_incomplete` 17, `saved_live_not_archived` 576 |
| 630052 | 11e18bb | 139 | 32,537 | 42 of 9,651 | `order_degraded` 2, `order_repeat` 37, `resume_incomplete` 82, `saved_live_not_archived` 2,984, `token_role` 1 |
| 630053 | 11e18bb | 160 | 32,503 | 249 of 8,323 | `labels_epoch_down` 1, `order_repeat` 2, `progress` 1, `resume_incomplete` 8, `saved_live_not_archived` 261, `token_role` 1 |
| 640052 | 11e18bb | 124 | 29,352 | 15 of 8,201 | `order_repeat` 12, `progress` 1, `resume_incomplete` 73, `saved_live_not_archived` 299, `token_role` 1 |
| 640053 | 11e18bb | 120 | 30,784 | 449 of 9,333 | `order_repeat` 8, `resume_incomplete` 17, `saved_changed` 8, `saved_live_not_archived` 316, `token_role` 1 |
| 650052 | dada015 | 123 | 35,668 | 49 of 8,187 | `order_degraded` 7, `order_gap` 8, `resume_incomplete` 28, `saved_live_not_archived` 128, `saved_out_of_order` 20 |
| 650053 | dada015 | 126 | 34,395 | 29 of 9,395 | none |
| 660052 | 9c6fdd2 | 116 | 39,768 | 95 of 9,729 | `muted_but_kept` 17 |
| 660053 | 9c6fdd2 | 133 | 31,053 | 56 of 7,795 | `order_gap` 12, `order_repeat` 19, `resume_incomplete` 49, `saved_changed` 7, `saved_live_not_archived` 2,185, `saved_out_of_order` 6 |
| 670052 | 0935726 | 116 | 32,332 | 101 of 8,141 | `order_repeat` 16, `resume_incomplete` 34, `saved_changed` 1, `saved_live_not_archived` 2,505 |
| 670053 | 0935726 | 119 | 34,692 | 190 of 8,559 | `order_gap` 6, `order_repeat` 14, `resume_incomplete` 45, `saved_live_not_archived` 225, `saved_out_of_order` 5 |
| 680052 | 155711d | 127 | 27,672 | 119 of 7,109 | `labels_epoch_down` 9, `order_degraded` 1, `order_gap` 1, `order_repeat` 5, `resume_incomplete` 19, `saved_changed` 405, `saved_live_not_archived` 273, `saved_not_archived` 15 |
| 680053 | 155711d | 124 | 29,617 | 34 of 9,132 | `order_degraded` 1, `order_repeat` 5, `resume_incomplete` 10, `saved_live_not_archived` 251 |
| 690052 | bc569c9 | 127 | 35,936 | 44 of 10,052 | `order_gap` 18, `resume_incomplete` 11, `saved_changed` 24, `saved_live_not_archived` 115, `saved_out_of_order` 18 |
| 690053 | bc569c9 | 130 | 34,803 | 28 of 8,079 | `order_gap` 20, `order_jump` 2, `order_repeat` 8, `order_unmarked` 4, `resume_incomplete` 33, `saved_live_not_archived` 2,870, `saved_out_of_order` 30 |
| 600052 | 6924701 | 133 | 36,151 | 113 of 8,578 | none |
| 600053 | 6924701 | 137 | 33,044 | 27 of 7,504 | `order_degraded` 7, `resume_incomplete` 1, `saved_changed` 24 |
| 710052 | 9afd1c1 | 129 | 26,290 | 48 of 7,721 | none |
| 710053 | 9afd1c1 | 120 | 34,624 | 8 of 7,566 | `order_gap` 2, `resume_incomplete` 8, `saved_live_not_archived` 1, `saved_out_of_order` 5 |
| 720052 | 6abab0e | 126 | 32,972 | 8 of 8,622 | `order_degraded` 3, `order_gap` 65, `resume_incomplete` 29, `saved_changed` 11, `saved_live_not_archived` 265, `saved_not_synced` 566, `saved_out_of_order` 70 |
| 720053 | 6abab0e | 122 | 30,357 | 15 of 6,244 | `left_out_but_heard` 7, `order_degraded` 2, `resume_incomplete` 45, `saved_live_not_archived` 4,788 |

That is 2,929 faults, 776,963 frames, and 1,904 misses in 198,153. In no run was a node in two groups, or a saved frame
lost: the `saved_not_archived` of 680052 is finding 9.

## Two more runs

These were run at d09cb9e with the audit unchanged, and not by its author. Neither was clean.

| Seed | Faults | Frames | Missed 1 dB | Other breaches |
|---|---|---|---|---|
| 730052 | 135 | 37,570 | 91 of 8,446 | `order_gap` 2, `resume_incomplete` 4, `saved_live_not_archived` 4, `saved_out_of_order` 4 |
| 730053 | 121 | 32,471 | 91 of 8,136 | `order_gap` 32, `order_repeat` 5, `resume_incomplete` 31, `saved_changed` 25, `saved_live_not_archived` 282, `saved_not_archived` 12, `saved_not_synced` 1,104, `saved_out_of_order` 85 |

The first `saved_not_synced` and the first `saved_not_archived` are of a stream that was erased while the archive was away, as
in finding 22; one of its frames was called saved under another digest than was heard live. The rest were not traced.
`unarchived_on_two_disks` was 0. In two rooms a left-out talker was heard again, for 746 and 107 frames.

## Findings

| | What was found | First in | State |
|---|---|---|---|
| 1 | A gateway crashed when its disk's thread had queued a result and not yet signalled it. | 610052 | Fixed, 154c121. |
| 2 | A gateway that regained the archive told old plans again, so epochs fell. | 610052 | Fixed, 154c121. |
| 3 | With the archive away, a gateway's journal lost or on the other machine, and keepers wiped, frames that clients had heard vanished or changed with no alarm. | 620052 | **The loss remains**; it was so in every case that was traced. Its tests show an alarm since d82af61. A standby cannot read its leader's journal. |
| 4 | One such missing frame took all of its stream's later frames with it, though two nodes held them: 2,252 in one room. | 630053 | Fixed, bde8ecf and efe3159. |
| 5 | After a long absence of the gateway, resuming clients got nothing for 20 to 77 s, while it was live. | 630053 | **Narrowed**, 47eac66. A client that lacks even one frame of the backlog still waits for it, in all streams (650053). |
| 6 | A client whose streams the new gateway did not know was sent all history, with its old plans. | 630053 | Fixed, 47eac66. |
| 7 | History stalled for up to a minute at frames that had been saved long after they were sent. | 650052 | Fixed, c75c3de. |
| 8 | A mute of under a second, which the gateway missed, stayed in the archive. | 660052 | Fixed, 81c3ea1. |
| 9 | A whole export left out backfill from before the room's first saved frame. The archive had it. | 680052 | Fixed, ad41e45. |
| 10 | A token heard up to a second from before its issue, and an archivist's could not hear one stream. | a trial of the visitor | Fixed, 5258cae. |
| 11 | Frames that waited behind history came after 350 ms, unmarked. | 620052 | Fixed, 32eb560; in no run since. |
| 12 | A client that resumed with `from` alone missed plans made while no stream was open. | 620053 | Fixed, ae10ce6, but for the case that docs/reference/live-api.md names. |
| 13 | A replication datagram of a 24-node frame was too long to send. | 630052 | Fixed, ba28e8c. |
| 14 | Degraded frames match their microphone by under 10 dB, mostly just after nodes reboot. | 620052 | **Open**, despite d82af61 and 5f40149. |
| 15 | A talker with two streams, or with another's, misses 1 dB up to hundreds of times. Walks and restarts bring it on. | 620052 | **Open.** The worst room had 447 before the tracker's second version, and 111 after. |
| 16 | A stream's last frame, when a fault or a mute cuts it off, can be plain and yet up to 13 dB worse. | 620052 | **Open.** Probably the band filter rings at the cut. |
| 17 | A fresh client of a new gateway gets recovered frames without their `saved`. | 620052 | **Open.** |
| 18 | A mute while the gateway is away drops all the sound of that absence. | 620052 | Documented. |
| 19 | Few returning talkers get a `same_talker`, since voices are forgotten at each restart of a gateway. Two links joined different people. | 650052 | **Open**; no rate is promised. |
| 20 | Two jumps of 3.2 ms (690053), and plans that a reader of history lacked (600053, 720052). | | **Not traced.** |
| 21 | Saving fell over 100 s behind, as each of several gateways began the backlog anew. The last waited 20 s with four nodes dead for good, and had saved little of it when the run ended, 10 s after the sound. | 720053; 640052 was alike | **Open.** Whether it would have finished is not known. |
| 22 | Keepers synced the emptied records of an erased stream, and the gateway sent `saved` for them, naming those keepers. | 720052 | **Open.** |
| 23 | A left-out talker's stream had one more frame after the order was confirmed. | 720053 | **Open.** |

Findings 4 (in part) to 9 were mended by the audit's author, each with a test, so those changes have had no second reader.
In the last six runs the verdict's `unarchived_on_two_disks` was 0, but for finding 21.

**The audit's own mistakes.** Until 9afd1c1 the chair mostly picked a talker whose stream had already ended, so leaving out
was hardly tested before the last four runs. Finding Q of 0.2 is mended: a frame is now placed by its own reference's frames.

## Changed tests

Every change since ceffafd to an existing test, to the checker and to the explorer was compared, function by function with
names set aside, up to 6abab0e. What is not here is a renaming, an addition, or went with its code.

| Change | As strict? | Now |
|---|---|---|
| The standby's takeover and a node's revocation lost their radio loss, after they failed with it | **No.** Their limits were tightened, but loss went untested. | Each has a lossy case again, b6e0eba. The revocation's allows 2% of frames to be late or degraded. |
| The walker of 4 m was removed when it failed | **No.** | Back, and passes with the tracker's second version. |
| The guide's room went from three microphones to five, when small rooms got no stream | **No.** | The tracker was mended, and has its own test of small rooms. |
| The explorer's "epoch rule" sabotage takes out two checks, not one | **No**: drawn schedules no longer notice the one alone. | Left; the rule has a unit test. |
| The explorer softens more faults, after seeds 11188, 110791 and 103161 failed; its limit for catching up grew by 120 s after seeds 80 and 81 | **No**: the model was changed, more than the system. Each change agrees with a documented limit, and the 24 schedules of `make test` softened 4 of 147 faults at 9204cc4, as in 0.2. | Left. The guard that was added for 103161 has no test. |
| A resting stream is no longer kept open whenever its talker may be elsewhere; then that test's factor fell from 3 to 2 | **No**, on purpose. It guarded the 1 dB promise, and muted frames are now half of the misses. | Left. |
| Channels that a plan drops need no longer be useful at once; a newcomer is found in 5.7 s, not 4.7; the identity tests' voices are less noisy; the tracker's scripted odds moved | **No**, but none is a fault test. | Left. |
| Real archive servers: appends say what was confirmed, and wait for all three to listen, after two tests hung | Yes. The hang was a right refusal, which has its own test, now with an old disk too. | Left. |
| The watermark's tests went with it; a frozen gateway no longer excuses a slow frame | Stricter, since `late` is checked instead. | Left. |
| The replay window admits a low count that it has never seen | Yes. Repeats are still refused. | Left. |
| A deleted frame is a `gap`, not a refusal; a stream with no snapshot ends; a kill follows a head's frame; a head waits 99 ms for its reference | Yes. Each pins a change that was meant. | Left. |
| The checker: `late` excuses a slow arrival, and backfill is left out of delay | Yes: the measures say so, and three breaches are new. It also leaves backfill out of `saved_p99_ms`, and talkers with no transcript out of word errors. | Left. |
| The checker drops a lone anchor that merely fits better on its neighbours' clock (1b74600) | Yes, by reading: a frame that has really moved fits best where it is. | Left. |
| The filter's gradient test holds the post-filter's innovation fixed, after it failed by 6 to 8% with the final weights | **No**: it now checks the gradient that training takes, and not the whole filter's. It is no fault test. | Left. |
| Each test restores the root logger | Yes. | Left. |
