*Current.*

# The checks that changed with the new saving and failover

A failing check is mended in the system, and a test that is itself wrong may be replaced only by one as strict. So someone
who wrote none of it read the changes since f312ac6 to the checker, the explorer, the audit and the scenarios, and the
assertions, limits, waits and seeds that changed in the tests. Where an old form still applied, it was run again.
The scenarios only gained one file, and no figure of `micmesh check` that existed was given a looser limit.

## Changed with [resuming.md](resuming.md), and awaiting review

All are the audit's. The first four and the seventh have planted cases in `tests/audit/`.

| Check | What changed | Why |
|---|---|---|
| What an erasure may take | Stricter. A listed moment excuses a frame only if the talker may have spoken then, or it was unsaved at the order. The talker's streams include those that `same_talker` links to them. | A proxy that erased the whole meeting would have passed. |
| The excuse for a missing live frame | Stricter. It is now that of `micmesh check`, below. | It covered 3 s after the loss of keepers, and all of a fault of the radio. |
| A stream in which only one frame is found | Stricter. That frame is placed by its sound, and its stamp is checked. | It was placed by its stamp, and then did not match its microphone (`order_degraded`, 820002). |
| `labels_same_talker` | **Looser:** a second link that is no takeover is counted, as `second_links`, and does not fail. Stricter: every reader must get every link. | Neither the measures nor the interface promise one link, and a stream that follows a mute may also be recognised by voice. |
| A successor's talker | **Judged by its filtered frames.** The verdict still counts the old reading, as `takeovers_that_sound_like_another`. `micmesh check` is unchanged. | The measures judge a stream by all its sound. But after a long outage most of that is fallback, which must carry whoever spoke (820009). |
| Where a stream began | It is counted back from the first frame that is left. Frames that were erased before any client had them may be missing from the archive. | With its first frames erased, an old stream looked young, and a takeover misplaced (820003, 820009). |
| An erased talker's unjudged frames | One that says 0.5 is speech, unless a judged frame of theirs has the same moment and is silent. | A successor repeats such moments without a head (820001). |
| A client that joins late | It is owed no `saved` from before its first frame, and no plan from before it last connected without `from`. | It had not asked for them (800003, room 109). |
| The audit's clock and port | Its clients ignore steps of the host's time, as the lab does. Its port is one that the system does not hand out. | In 820009 every frame looked 75 s late. In 820007 the door found its port taken. |

## Changed with [holes.md](holes.md), and awaiting review

| Check | What changed | Why |
|---|---|---|
| The excuse for a missing live frame, in the explorer and `micmesh check` | Stricter. It covers the second before a fault, and the second after one that takes the keepers. The 3 s, and the whole of a fault and 2 s more, are gone. | The second after is the one before the gateway can tell. **It is still one reading wider than counting from the fault alone**, which no gateway that publishes at once can meet. |
| The explorer's catch-up | The limit is unchanged, and seed 2014 is no longer expected to fail. New: sound that no node within reach had must be in a linked stream once one returns. | A stream may now end at a hole, so something must ask for the hole. |
| The explorer's settling | Stricter. A missing `gap` fails, unless the last gateway came after the loss, or has had no 3 s with every server up, and no link or `end` shows the frame. A stream needs no `end` only if every node was struck. Moments are owed for 40 minutes, not 100 s. | What is still only counted is what nothing that survives has heard of. |
| The explorer's sabotage | The epoch rule is taken out again, at both of its places, as at f312ac6. | No drawn schedule of the first 100 reaches playout's half alone. A planted bug guards that. |
| `test_captions.py`, babble | The old assertion is back, beside the new one. | Captions now drop a looping reading. |
| One takeover for each fault, in the explorer and `micmesh check` | **Looser in one case.** It counts along a stream and its successors, no longer over the whole tree of links. | In 220 a gateway with no memory took over an old stream, and later learned of that stream's true successor. Each was taken over once, as promise 3 says. |
| Which fault explains a takeover, in the explorer | **Looser in one case.** A restarted gateway that leads only after another has is a rival, whose fault lasts until then. A fault is kept for the gateway that it started. | In 404110 four faults caused four takeovers, but the first one spent the last one's fault. |
| The explorer's client | It reads history as the live API does, without waiting for a silent server, and passes over the gaps of such a page. | In 331831 it waited for ever, where no real client would. |
| `saved_never_said`, in the explorer | **Looser in one case.** No `saved` is owed for a frame whose only copy is on a server that is dead for good, if promise 2 excuses its loss. | In 505355 the explorer started that server after the run, and found four frames that no gateway could have reached. |
| `test_outages.py`, a dead battery and a node that never answers | They asked for `lost` frames after the wait. They now ask for an `end`, and the first that no frame waits 8 s or is `lost`. | The wait is gone. |
| `test_saving.py`, full keepers | The archive pauses for 1.5 s, not 0.1 s. The assertions are the same. | Saving now resumes sooner, so the run ended after 1 s, not 2.5 s, and no keeper had filled. |

## Weakened, and restored
The system passed each of these in its stricter form.

| Check | What was restored |
|---|---|
| `test_resuming.py`, plans after unsaved frames | From `1:45` it expects the plans 2 and 3 again. |
| A standby takes over | Recovery counts from the fault, not from a second later, and all must be saved at the end. |
| A restart while the archive is stalled | The gateway's empty disk. Its `archive_down` alarm, which no test had any more, is now tested on real servers. |
| A leader's power cut (b379a57) | The cut had been moved until the journal was synced. The old instant has a test again: it costs one frame, as promise 2 allows, and the next stream must have that moment. |
| A gateway that wakes after being replaced | It compared a list with itself. It now compares what was published with what the client heard. |
| The planted bug of a replaced gateway that publishes (c591ceb) | It had been swapped for another. It is back, with a test that catches it. |
| The archive's adversary | A gap on any disk excused an unread frame. Now only a deleted frame is excused, and only if all three disks may lose writes. None of 600 runs failed. |
| Resuming | Seed 3; the order of `same_talker` events; and an archive that hangs, where it had come to fail at once. |
| Dropped cases | A disk that takes 1 s to sync; deafness from 122 ms; the last server frozen; a lost roster within 6 s. |
| The test of the host's clock (2bffe07) | The old form was wrong: the sound after a takeover follows where the archive's pages fall. With pages of 15 s, a shift of 12,345,675 s changed nothing, and one of 4 s did. With pages of 37 s, a shift of 37 s changed nothing, and one of 15 s did. But its replacement shifted a takeover by whole pages, and passed a planted keeper that, after a takeover, set its gain by the stamps' seconds modulo 5. The shift is again that of f312ac6, with pages that divide it, and that keeper is caught. Streams and epochs, which the digests had covered, are compared by their order. |
| The guard's planted bug of fading (9582b47) | It had narrowed to the fade from a passthrough. The fades from and to silence, the fade of a loud voice and an unsafe mute now have a bug each. |

## As strict, or justified

| Check | Verdict | Why |
|---|---|---|
| Rumble at a change of reference (08ac534) | As strict | The measures begin at 100 Hz. Errors planted at 200 Hz and 3 kHz are still caught. |
| "Cleaned" frames (e5f7de2) | As strict | By the triangle inequality, a frame that is truly so much cleaner meets the new condition. |
| A slewing clock in the audit (619b094) | Justified | It tries up to 0.1%, which is the nodes' own limit. The match is still 10 dB. |
| Syncs within a kill's span (f5d12b4) | As strict | A dead process syncs nothing, so such a sync came before the wipe. |
| Recovery time | As strict | `recovery_s` is unchanged. The explorer leaves out frames over 45 s old, as it did at f312ac6 (0c4f419). |
| The explorer's fault model | Stricter | It softens no fault and revives no server. At ceffafd it turned some kills into pauses. |
| The explorer's limits | As strict | Recovery has 30 s and closing 25 s, as at ceffafd. A rival's fault lasts until it leads (c591ceb). |
| The rest of its sabotage | Justified | Fencing, compare-and-set, the slate and echoes are gone. There are 14 cases, where there were 7. |
| Takeovers, a repeated `saved`, and holes that a linked stream fills | Justified | Promises 2 and 3 now say so. |
| The audit's resumed client (f5d12b4) | Justified | It may lack only frames that the successor repeats. |
| The audit's own-group check (619b094) | Justified | Published epochs are no longer the plans'. Where no `groups` was told, any plan then in force will do, which is less exact. |
| The audit's erasure, otherwise | Justified | Erasure now means moments, and no longer later sound. It also looks for the talker in other streams. |
| Waits for a `gap` in `test_resuming.py`: about 10 s became a minute | Justified | The [API](../docs/api.md) gives keepers that long. A new test shows that 10 s called frames damaged that were not. |
| The wait for a second plan: 8 slots became 40 (72675de) | Justified | The plan now waits up to 2 s with a handover, so that no epoch falls. It costs time only. |
| The adversary's sabotage starts at seed 861 | As strict | That only shortens the search. |
| `test_guard.py` | Restored, or justified | The test of a talker who may be elsewhere is as it was before 0935726. Blends are gone, and fades are tested in their place. Since 363e9c2 only faint ends fade, for the sake of promise 4, and both cases are tested. |
| `test_separator.py` | Justified | A frame across a change of reference is now filtered. It is held to a settled filter's, and is still refused if the reference was unheard. |
| `test_filter_training.py` | Restored | The gradient's test is as it was before 6abab0e. The term that it had held fixed is gone. |
| The tests of votes, adoption, the backlog, leaving out and the gateway's voices | Justified | That code is gone. `test_union.py` and `test_talkers.py` test what took its place. |
| The guide's limit: 120 s became 150 s | Justified | It is a new and longer story. |
| The guard's fades, read a second time (64a8c5b to 363e9c2) | Justified | The fade in keeps its limits, on a voice with faint ends. The fade out must still fall to 1%, now of the unfaded end. `test_guard.py` catches all seven bugs planted in `dsp/guard`. |
