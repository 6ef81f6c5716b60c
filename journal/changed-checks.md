*Current.*

# The checks that changed

A failing check is mended in the system, and a test that is itself wrong may be replaced only by one as strict. So someone
who wrote none of it read the changes to the checker, the explorer and the audit, and the assertions, limits, waits,
workloads and seeds that changed in the tests. Where an old form still applied, it was run again.
The second review covers 424c0d6 to 6007541, and the third goes on to **0ce2c07**. [The last section](#the-weaker-checks-restored) says what became of those that the last readings left weaker.

## Weakened, and still so

| Check | What changed | What it hides |
|---|---|---|
| The excuse for a missing live frame, in all three checkers | Narrowed: the 3 s, and the whole of a fault and 2 s more, are gone. It still covers the second *after* a cut of the keepers, or after any fault of the radio begins. | Promise 2 says the second before. Counted from the fault, brief seed 35 fails. A gateway that publishes at once cannot tell sooner ([holes.md](holes.md)). |

## The third review

These were weakened, and are restored:

| Check | What it had let pass | Now |
|---|---|---|
| A rival while the leader is frozen, in the explorer (ec3dfbd) | The old count was wrong in 610136: the freeze struck one leader and the rival the next, and promise 3 allows a takeover for each. But the second fault was granted even where the rival led first, and so excused a planted takeover that had no cause. | It is granted only if another gateway leads before the rival. The planted case is kept. 610136 passes, and so do 56 of the 57 schedules from 710000 to 712499 that have a standby and such a rival. 712468, with a partition of 32 minutes, was stopped after 5 minutes, unjudged. |
| The test of late sound cards (7af06d0) | Its first draw failed, and another was chosen. The documents blamed the 34 ms that all those cards share, which no sound can show. But each frame was out by its own card's whole delay, 47 to 69 ms, and `order_jump` was broken twice: the survey had missed the room. | That draw is kept as a strict known failure, with the 34 ms allowed for. **The survey is not mended.** Both draws must keep the promise of order. |
| No test lowers a child's priority (44c9dca) | Waiting on a starved child tested the machine, but nothing then made the real call. | `test_children.py` does, and catches a child that keeps its priority. No test shows that captions and exports keep up on a busy host. |

| Check | Verdict | Why |
|---|---|---|
| The explorer's client reads less often (ec3dfbd) | As strict | Getting less could hide a `gap`. In 20 schedules with a silent server, 55 of the readings that it now skips were made aside, and none had an event that it lacked. The last reading of the archive is unchanged. |
| A successor's talker, and the exact client, in the audit (64bb93d) | Stricter; justified | Either reading of the talker now fails it. The client is still owed every `saved`. |
| `test_staff_pages.py` signs out first | Justified | A link [takes no right](../docs/reference/access.md) from a browser. The refusal is asserted, and no assertion went. |
| The sabotages' likely seeds | As strict | The same 100 seeds in another order. |
| The spline of `made_up.py` | As strict | On noise of unit power the two differ by 2e-8 at most. |
| The fake archive of `test_meetings.py` | As strict | A proxy that never entombs is caught, and so is one that never sweeps. |
| The refitted planted bugs | As strict | Each does the same harm. All five, and the guard's other eight, are caught. |
| The toy tracks of `test_tracker.py` (a0810fc) | Justified | Equal scores now mean a far mouth, whose track by design does not leap, so two old forms fail. A new test asserts both cases. |
| `test_places.py`, `test_separator.py`, `test_head.py`, `test_member.py` | Justified | The second review's verdicts stand. A coarse passthrough must be marked, and `test_splices.py` shows that it then goes out degraded. |

## The second review

Of the six that were weakened at 424c0d6, the excuse is above. The other five are restored:

| Check | Evidence |
|---|---|
| Plans after unsaved frames; babble; the epoch rule's sabotage | The old assertions are back, and pass. |
| The audit's erasure | Listing the whole meeting as erased would now fail in each of 12 recorded rooms, on 74 to 1,207 frames. |
| The explorer's catch-up and settling | Seed 2014 passes, a hole is owed once its node returns, and moments are owed for 40 minutes. A missing `gap` or `end` is excused only where nothing that survives can know of the frame. |

These were weakened since, and are restored:

| Check | What it had let pass |
|---|---|
| A successor's talker, in the audit (9bbd93b) | Judged by filtered frames alone, it hid seven takeovers in 800002, 820001, 820002 and 820009. All of a stream's sound decides it again. The cause is not mended, so audits may fail on it. |
| An erased talker's unjudged frames, in the audit | Any silent stream of theirs excused speech in the backfill of another. Now only a repeat within one track is excused (820001). The planted case is kept. |
| A late client, in the audit (2cfada0) | One that was sent no frame at all was owed none. The planted case is kept. |
| `saved_never_said`, in the explorer | A frame that only a dead server has (505355) needed no linked stream with its moment. |
| `test_outages.py` | After a dead battery, the talkers' new streams could end too. A hole that is wholly erased was no longer tried. |
| Three tests of `test_talkers.py` (f53bf3d) | Changed workloads hid a needless new stream and a late link. The code is mended (6007541), and the old forms pass. |
| `test_separator.py`; lasting seed 220 | A new reference that the last window lacked, and that seed, had been dropped. Both pass. |

| Check | Verdict | Why |
|---|---|---|
| Erased first frames, in the audit | Justified | A stream's start is counted back by seq. An unheard frame is excused only within the bounds of an erasure. |
| An erased talker's linked streams | Justified | [Meetings](../docs/manual/meetings.md) erase a stream that is recognised later. |
| The audit's clock and port | As strict | No limit moved. A stamp that followed a step of the host's clock would now fail. |
| A second plain link; what a late client is owed from before it joined | Justified | Nothing promises either. A second takeover still fails, and every reader must get every link. |
| The audit's exact client (825003); the lab's wait of up to 5 s for other clients | Justified | The client had claimed `saved` events that it lacked. The wait begins after the run's own recording has ended. |
| A desk in `test_places.py` (a0810fc) | Justified | It now goes round the filter, so it is no place's node. Its holder is still asserted. |
| A stream of one frame, in the audit | Stricter | Its sound places it, so its stamp is checked. |
| One takeover for each fault (220), and which fault explains it (404110) | Justified | Promise 3 counts for each stream. A stream and its successors still cannot spend a fault twice. |
| The explorer's client (331831) | Justified | The live API also holds back a `gap` that a silent server may fill. |
| "Cleaned" frames beside a change of reference (9099ca2) | As strict | Of 49 lone frames, planted 3.5 and again 6 dB cleaner, both forms catch 48. |
| Full keepers: a pause of 1.5 s, not 0.1 s | Justified | The old run now ends before a keeper fills. The new one catches a gateway that forgets a full keeper's copies, and the old one does not. |
| `lost` frames in `test_outages.py` | Justified | They were false where a living node had the sound. Both tests now forbid them. |
| A stolen key; a coarse passthrough | As strict | A planted answer to the forged request is caught, and so is the planted bug `guard-4`. |
| Detail on request; `test_clear.py`; captions' `Talker 1`; segments in slices; the student's test | Justified | They follow the design. The default of 0 failed only a clear frame that came first of all. |
| The tests' ports, order, spline and priorities | Justified | No limit moved. Most tests no longer run the proxy's children at low priority, so they cannot show that those starve. |

## The first review, f312ac6 to 424c0d6: weakened, and restored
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

## The first review: as strict, or justified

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
| Waits for a `gap` in `test_resuming.py`: about 10 s became a minute | Justified | The [API](../docs/reference/live-api.md) gives keepers that long. A new test shows that 10 s called frames damaged that were not. |
| The wait for a second plan: 8 slots became 40 (72675de) | Justified | The plan now waits up to 2 s with a handover, so that no epoch falls. It costs time only. |
| The adversary's sabotage starts at seed 861 | As strict | That only shortens the search. |
| `test_guard.py` | Restored, or justified | The test of a talker who may be elsewhere is as it was before 0935726. Blends are gone, and fades are tested in their place. Since 363e9c2 only faint ends fade, for the sake of promise 4, and both cases are tested. |
| `test_separator.py` | Justified | A frame across a change of reference is now filtered. It is held to a settled filter's, and is still refused if the reference was unheard. |
| `test_filter_training.py` | Restored | The gradient's test is as it was before 6abab0e. The term that it had held fixed is gone. |
| The tests of votes, adoption, the backlog, leaving out and the gateway's voices | Justified | That code is gone. `test_union.py` and `test_talkers.py` test what took its place. |
| The guide's limit: 120 s became 150 s | Justified | It is a new and longer story. |
| The guard's fades, read a second time (64a8c5b to 363e9c2) | Justified | The fade in keeps its limits, on a voice with faint ends. The fade out must still fall to 1%, now of the unfaded end. `test_guard.py` catches all seven bugs planted in `dsp/guard`. |

## The two machines' clocks
`test_a_split_room_goes_on_when_a_machine_dies_and_rejoins` failed once, on its offsets, and left no figures. It had assumed that the host's wall clock never steps.
Its launchers now count from the monotonic clock (231ba90), and no assertion changed. A second reader found that a step of 20 ms fails the old form with correct code,
and that a planted error of 30 ms fails the new one. That a step caused the one failure is not proved.

## Frames beside rumble or a knock (G9)
Two changes ended false alarms: a frame of one node is measured alone wherever a run of such frames stops, and a frame that is no anchor is
looked for by normalised correlation. The first is as strict. The second alone was **weaker**: it moved a frame that was displaced by 20 samples
beside a knock, and `order_jump` never saw it (0 caught of 51, where it had been 48). An amendment makes a frame that is so moved an anchor (51 of 51).

A second reader, who wrote neither, found the pair **as strict**, with one gap. The amendment asked for a match within 5% of the frame's energy, but a quiet
frame passes the check of its recording with up to 55% of coding noise. Planted with 7% to 50%, a displaced frame passed both the amended checker and the old one.
Now a moved frame is an anchor if it is within that same allowance (`coding_allowance`). That only adds anchors; its author is that reader. `tests/check/test_beside_a_knock.py` has these cases.

The gap that both old and new have: deep in a silence a stream may slew by up to 20 ms, so a lone frame that is displaced there by under 4 ms passes.

## A lone sound placed at a knock (L11)
The rough search took a correlation's peak for a match if it stood 9 deviations over all lags. A knock raises a thousand neighbouring lags, so a stream's only
sounding frame was placed 290 ms late, at the knock. The peak must now also stand 5 deviations over its neighbours. A piece with no match takes its neighbours'
time or its claimed one, and its frames must then still match their recordings there. In three runs, none of 198 searches changed its answer.

## A second reading of the checks of sound
| Change | Verdict | Why |
|---|---|---|
| F1 and its amendment, in `audit/verdict.py` | As strict | Old and new judged 150 random chains. The new rule passed only two that the old failed, and in both the old misses were in a successor that was right. |
| `sure` in `lab/check/timing.py` | As strict | It only adds anchors, and an anchor excuses nothing: `order.py` holds it to more. |
| `_LEAST_NEARBY_PEAK` in `lab/check/search.py` | Stricter | Of 24 sounds displaced beside a knock, 21 now get the verdict that they get with the knock far away, where 9 did. Four late frames that had passed are caught. |
| `VirtualClient` holds rescued frames and early ends, and drops the end of a stream that was taken over | Justified | By reading: the live API's cursor does each of these. |
| `test_guide.py` takes a caption's fourth item, and `_ScriptedFinder.refresh` one more argument | As strict | No limit changed. |
| G6's test leaves its two `order_*` breaches to G10 | Justified | By reading only: G10's expected failure shows their cause. The 15 ms stay. |
| The held piece in `test_live_sound.py` is 12 ms late, not 5 | Justified | A piece that is under 10 ms late is no longer held (G2). The assertions are the same. **It has had no second reader.** |
| G8's test tried 6 of the 23 pairs | Restored | It tries them all, in 5 s. |

## A second reading of the tests of destroying and of the archive
| Change | Verdict | Why |
|---|---|---|
| `test_meetings.py`'s archive is the real logic on servers in memory | Stricter | Every assertion on the tombstones is the same, and they now pass the real vetting. |
| An unconfirmed mute exits with 1 | Stricter | It had to exit with 0, its job undone. |
| The test of retention says that its servers are apart | As strict | The assertions are the same. `test_wrong_clocks.py` has one machine. |
| A changed frame leaves an export with a hole, not no export | As strict | It still must not be exported, and now must be named, silent and absent from the provenance. |
| A keeper lets go 180 s later | Stricter | It must also still have its files before that. |
| The stubbed audit uses the real servers' logic and the real search | Stricter | It had its own copy of the search. |
| B11's test limits NATS, not `archive-server` | Justified | Limiting the parent makes no write fail, so the first form fails before it tests anything. |
| The audit's chair, the stubbed audit, the whole-life staff and one test of `test_meetings.py` name the streams that they see listed; verdicts name their doubts (H4, M10) | As strict | They order the same sound destroyed, and no assertion changed. **This and the next row have had no second reader.** |
| `test_export.py`'s meeting has `known_at`, and the older folder of `test_destroying.py` has the date of its close (H4, M12) | As strict | The first would count as an older file, whose joined streams are guesses. No assertion changed. |
## A second reading of the readers' tests
Each was compared with the case that first showed its bug. No test that was already in `tests/` had been changed.

| Change | Verdict | Why |
|---|---|---|
| C1's test lets the talker's id change | Was weaker; now as strict | The first case wanted one stream in order, and still fails. Its form had also lost the check of the raw frames, which is back. The rest of the first case is now an expected failure, and [C1](bugs/C1-A5-K7-late-frames-at-a-takeover.md) is only partly fixed. |
| I7's test wants two changes of source | Was weaker in one way; now stricter | It did not say where they lie, and the first case allowed one after slot 100. It now names both places. |
| C11's test waits for the keepers' minute | As strict | It adds that no `end` comes early. The first case's client, which comes later and stays until the room closes, has been added. |
| J13's test hangs the archive's summary | As strict | An answer that never comes is harder than one that takes 5 s, and no wall clock is read. The first case passes unchanged. |
| H12's test allows 64 more open files | As strict | Both limits are far under its 200 streams, and it also checks the mixdown. The first case passes unchanged. |

## A second reading of the tests of access and of crashes
| Change | Verdict | Why |
|---|---|---|
| `test_fleet_page.py` pastes fingerprints | As strict | The button is gone, and the assertions are the same. |
| `test_guide.py` gives `--trust`, reads the archive over TLS, and takes a caption's fourth item | Stricter | The waiting node must also be the one that was printed. A caption still needs three words. |
| `_answer_as_if_rebooted`, `Room.delay_s`, `relieved` and `radio(interface)` | As strict | Only arguments and names changed. |
| The tests of D5 and D15 count work, where their first forms timed it | Justified | They cannot fail by chance. The times are left to `benchmarks/floods.py`, which CI does not run. |
| The split room's run: 20 s became 50 s | Justified | Every assertion is the same, and the hang that a late start caused has its own test. How soon a machine rejoins is now bounded less. |
| `test_real_run.py` waits for the proxy's own URL | Stricter | The attendees' line had satisfied it. |
| A rest of 24 to 72 s became 8 to 24 s | As strict | It is the same spread about the new cap. |
| The test of a volley of greetings (S2) | Stricter, by its author | It has the same limit and two more cases. The operator now connects before the greetings are sent. The last table has a second reading. |

## A second reading of the checks of mutes
| Change | Verdict | Why |
|---|---|---|
| `test_a_nodes_word_can_neither_be_forged...` allows a message that orders nothing | As strict | It forbids every `Listening`, also in answer to a challenge, and then demands the very state. |
| `Gate` in `test_muting.py` answers challenges | As strict | No assertion changed. With the check of freshness taken out, three cases fail. |
| `speak` in `test_meetings.py` waits for the clock | Justified | Its frames lay after the close, and such sound must be erased. |
| `open_meeting` in `tests/field/venue.py` repeats its order | Justified | So does the proxy. A refusal no longer raises, but the room then stays silent. |
| `tests/field/judge.py` counts a mute from the asking | Stricter | No frame that was judged before is excused. |
| `test_site_mutes.py` asserts only mutes and crashes | Narrower than the stories | Seven such stories were played twice under the whole judge: see [attacks.md](attacks.md). |
| `VirtualVenue` can delay a request, passes its date on, and takes a report that is out of range for no answer | As strict | As `Gateways` does. No assertion changed. The last table has a second reading. |
## A second reading of a test of live sound
| Change | Verdict | Why |
|---|---|---|
| `test_a_piece_that_is_held_up_...` holds its piece for 12 ms, not 5 | As strict | A piece that is under 10 ms late is no longer held, so 5 ms would not reach the code that it tests. The assertions are the same. What the new limit gives up is G2's expected failure. |

## A second reading of the tests of takeovers
| Change | Verdict | Why |
|---|---|---|
| `test_new_frames_are_saved_at_once_…` waited for the journal before each kill | Restored | It passes with its first timing. In about 1 of 24 timings a frame leaves in the instant of a kill and has no copy, which promise 2 allows and this test does not. |
| `test_a_power_cut_that_takes_a_frame_…` counts only linked streams that have frames | Made stricter | No frame was lost in it, at 0b20f5c either, so that line never ran. A second case aims the cut at a frame, and the links are listed exactly. |
| `test_the_sound_of_frames_lost_…` expects a third link | As strict | C5 demands that link. The list is still exact, and the new stream's gap and repeat are bounded. |
| `VirtualClient` dropped the `end` of any earlier term's stream that was taken over | Weakened, and restored | It passed a gateway that ended every stream that it took over ([Y13](bugs/Y13-three-faults-of-the-explorer.md)). That is now a sabotage that the explorer must catch. |
| `VirtualClient` puts rescued frames in order | Justified | By reading: it dropped them before, and the live API reads them from history. |
| `test_safeguards.py` passes one more argument, and patches a constant that has moved | As strict | No assertion changed. |
| `VirtualClient` takes the `saved` of a gateway that it does not follow, and the explorer waits for the highest term to close | Justified | Y13. A new test shows that the live API does the first. **They have had no second reader.** |
| `test_the_explorer_catches_the_lack_of_epochs_from_the_term` | As strict | The sabotage, symptom and seeds are the same. Another breach ended nearly every run before a takeover, so that one is overlooked, and the explorer now holds a successor's `groups` to its predecessor's epochs. 15 seeds of 100 show it, where one was known. **It has had no second reader.** |

## A second reading of the attackers' own changes
| Change | Verdict | Why |
|---|---|---|
| `VirtualVenue` can delay a request, passes its date on, and takes a report that is out of range for no answer | Stricter | The gateway now judges each order's age, where every order was fresh. The real `Gateways._ask` also takes such a report for none. The default delay is the same. |
| The test of a volley of greetings (S2) | As strict | The limit is the same, and the middle of a volley is the hardest place. Its operator no longer connects after the greetings, but the earlier form, which does, passed three times of three, its expected failure included. |

## A second reading of the chair, and of the oracle of whole meetings
| Change | Verdict | Why |
|---|---|---|
| `audit/chair.py` names the streams that it erases | As strict | They are those that it already wrote down, and by which it is judged. A real run made and judged the erasure. No run has had it erase a talker whom the mesh had joined. |
| The excuses that `life.md` listed | Justified | By reading. That an erasure may take any unsaved sound is wider than the system needs, since it waits for saving. |
| Three excuses that it did not list | Two are too wide | They are listed now. See [attacks.md](attacks.md) for a run without them. |

## A second reading of the last changes
| Change | Verdict | Why |
|---|---|---|
| Q15's expected failure was replaced | Was weaker; now as strict | The servers needed the right date. But the retention was also moved to before the sound was stored, and in the first order all 300 frames are still destroyed. That order is an expected failure again, and [Q15](bugs/Q15-retention-of-sound-dated-behind.md) is only partly fixed. |
| The gateway hears from the archive before a deletion in a blind span | Was weaker; now as strict | Nothing checked any longer what becomes of a keeper's sound after a deletion that got 503. Both orders now run with the same assertions, and pass. |
| `test_the_explorer_catches_the_lack_of_epochs_from_the_term` | As strict | The sabotage, symptom and seeds are the same. Only the check of two groups is off, which cannot give that symptom. Without the sabotage, its first seed breaks nothing. |
| `VirtualClient.miss` | Justified | By reading. An `end` is excused only if a gateway that the client does not follow has published it, which is narrower than before. A `saved` is taken only for a frame that the client has, and is still checked. It comes sooner than the live API would bring it. |
| `Trial._is_finished` | Justified | By reading. It waits for the gateway that the client follows, within the same limit, and still requires that saving is not behind. It does not show that the other gateway closes; nor did the old form. |
| `mutes_after_a_turn` in `tests/dsp/test_guard.py` | As strict | The sound is as far over the usual level as before, and now louder than the turn too. The test fails if the change that it came with is undone. Its old input, which was no louder than the turn, is now F2's expected failure with the opposite assertion: it had approved of that bug. |

## The doors' changed tests
| Change | Verdict | Why |
|---|---|---|
| S11's tests in `test_calendar.py` | Were empty; now as strict | Since room time has a head start, the thief's time was 30 days from its recording's, and the tests passed without the fix. They now check that the two fit. Three of the five cases fail without the fix. |
| D8's test has a new name and one more case | Stricter | It catches its planted bug. |
| `test_audio_that_has_left_every_nodes_memory_comes_from_their_disks` patches 40 for 20 in its last 3 s | As strict | By reading. The assertions are the same, the outage is played as before, and the value is still under the real 94. |
| Two tests ask for `/live` in place of `/status`, or as well | As strict | By reading. Only `/live` still goes through the router, which they test. |
| `listening` moved to `tests/ports.py` | No change | By reading. |
## A second reading of the tests of owed sound
| Change | Verdict | Why |
|---|---|---|
| The test of a meeting that ends in an outage gives an order with `opened_at` and the last span | As strict | That is the order that the proxy now gives, and the assertion is the same. |
| `test_an_unmute_names_the_spans_before_it` expects a new meeting to name the last one's | Justified | Naming none was A2's cause. The list is exact, and empty after a deletion. |
| The oracle of a talker's own microphone takes their usual reference, not their last | As strict | By reading. The limits are the same, and the oracle still comes from filtered frames, not from those that are judged. |
| A12's expected failure was replaced | Justified | By reading. The assertion is the same, and the old form rested on one datagram. |
| The test of a keeper that makes up frames has no radio loss | Justified, but weaker than need be | The stubbed head drew a delay of 93 ms for one frame, and both its copies fell into a burst of loss. Over 100 seeds, 7 of 6,807 frames fell back with rankings every 0.5 s, and 8 of 6,806 with the old 2 s, so the system is no worse. The takeover itself now meets no loss either. |

## A second reading of the checks of clocks and of chains
| Change | Verdict | Why |
|---|---|---|
| G3's expected failure was replaced | Was weaker; now as strict | The new test is stricter on errors, but gives the nodes 3 s to have room time, and not 1 s. One of four takes 2 s. The old demand is an expected failure again, beside it. |
| The tests of E11, Z1, H5, G6, G8, G11 and E7 | As strict | By reading. Each lost its mark of expected failure, and kept or gained cases. E11's limit fell from 25 ms to 10. |
| F1 in `micmesh check` | Justified | By reading, `chains.py` has each clause of the measure: a second of filtered frames, both talkers, and fallbacks within 6 dB of the best living node in the nearest 2 s of turns. It is stricter in one way: a stream whose own filtered frames are another's always answers for both. |
| X3: `landing_s` | Justified | The excused span grows by the time that the kill took, and the test fails a frame from after that. The time includes wiping the victim's disk, so it is a little longer than it need be. |
| X12's test runs 25 s longer where the disk is empty | Changed with its fix; needs a second reader | That sound now waits for the clock's rate. The frame that is checked must now be of the outage, and its limit is the same. |

## A second reading of the tests of fallbacks and load
| Change | Verdict | Why |
|---|---|---|
| `test_a_node_cannot_make_up_what_the_last_gateway_left_with_it` had the loss taken off its radio | Was weaker; replaced, with its loss | The first form was wrong: it failed whenever the radio cost one frame in the only second that it judges, which was on 1 of 61 seeds both at d13e6eb and since. On its own seed the head sent that frame twice, and two bursts dropped both copies. The loss, seed, times and limits are as at first. One frame may now be a punctual fallback, if the channel shows that it dropped every copy of at least two. |
| L2's expected failure became a test of late senders | Was weaker; now as strict | The new test is sound, and fails at all three losses without the fix. But the first workload, in which the radio itself is slow, still fails. It is an expected failure again, unchanged. |
## A second reading of the tests of counted time
| Change | Verdict | Why |
|---|---|---|
| The tests of expiry after an outage, and of the last version's folder | Justified | They demanded that dates destroy, which is M31. They now demand the withholding and the alarm first, and that the sound is gone in the end. |
| `test_wrong_clocks.py`: any servers, and a look every 20 s | Stricter | Expiry is demanded 100 s after the retention, where it was an hour. The alarm is demanded in one more case. |
| Two tests order their expiry with `--yes` | As strict | The assertions are the same, and one no longer waits. Expiry by the count has tests of its own. |
| `test_an_erased_talker_is_served_to_nobody...` | Justified | It had demanded Q10. It allows two frames of the other talker to be missing, which are those of the erased moment. |
| Q31's expected failure is a direct test | Justified | It asks the opposite of the test before it, so it shows the conflict, and can never pass with that one. |
| The oracle of `tests/life` | Stricter on the whole | It reads keepers and originals, hides a talker's moments from the order on, and ends a retention's cover at the next. But a room's expiry may now wait for the operator, who may also lift it, so the stories do not show that it comes by itself. `life.md` lists that. |
| The four pinned seeds of `test_life.py` | No longer show their bugs | They tell other stories now. Only those bugs' direct tests guard them. |

## A second reading of the tests of the archive's lease
| Change | Verdict | Why |
|---|---|---|
| C7's expected failure became three tests | As strict together; now stricter | The unheard case lost its 4 s bound, which an expected failure keeps for a lost slot. The wait was measured only until playout gave a frame up, and is now measured to the client. |
| Four links became four takeovers and two plain links | Justified; the old check is back too | That standby cannot tell a frozen leader from one that goes on with the archive, so this is a cost of C7's fix. A second case freezes the leader 3 s after the archive fails, and still allows only four links. |
| The simulator tells a standby of its leader, as the proxy does | Explored less; now stricter than before | Its proxy was never cut off. The explorer now plays each room that has a standby both with that word and without it. |
| A standby in a minority has 12 s to be live, not 9 | Was weaker; it has 9 s again | It needed 10.6 s, since it added its own 3 s of patience to the 2 s of the proxy. Both together are now 3 s. |
| Two tests waited for the archive before they wiped a gateway | Was weaker; now as strict | Y50's fix makes the wait needless, and it is gone. |
| A takeover after the archive was forsworn | Was empty; now as strict | No takeover came in its 4 s, so nothing was checked. It now requires two, and catches its planted bug. |
| The unheard gateway that stops has no archive either | Justified | By reading. The assertions are the same, and C7 forbids the old outcome. |
| "Unsaved" goes by `saved` in `test_safeguards.py`; I9's test; L13's test | As strict | By reading. I9's and L13's each assert more than before. |
| The virtual client holds an `end` from across a split, and reads history at the close | Justified | By reading. `Cursor` and `Feed` do both. |
| A resuming client is not owed frames past a takeover's `from_seq` | Justified | By reading. The successor has those moments. |
| `likely_seed` of the lease's sabotage | No change | It only orders the same 100 seeds. |
## Identity's changed tests
| Change | Verdict | Why |
|---|---|---|
| `mutes_after_a_turn` takes a risk, and F6's set-up moved to `in_a_hush` | As strict | By reading. The default, the inputs and the assertions are the same. |
| The resting stream's test in `test_head.py` has a third case | Stricter | By reading. The first two keep their inputs. |
| F4's test also asserts two streams | Stricter | Its first assertion is unchanged. |
| `replay_after_a_blackout` in `test_calendar.py` allows for the head start | Stricter | With the bug planted in `protocol/dating.py`, three of the five cases fail. No assertion was removed. |

## The proxy's meetings, erasures and restores

| Change | Verdict | Why |
|---|---|---|
| R71's expected failure passes, in two cases | Stricter | By reading. The stream must be both withheld and kept, and a verdict must release it. |
| The hostile gateway's report has `earlier_streams` | As strict | By reading. It is empty, so the work for that new field is not bounded by this test. |
| The planted bugs of the wait for a search, and of an old folder's stop | As strict | By reading. Each makes the same change to its line, which has moved or grown. |
| N20's stand-ins have `owed_from`; `script_captions` and `issue` take an optional value | As strict | By reading. No assertion changed. |
## The tests that the fixes to the archive's commands, expiry and keepers changed

All by reading.

| Change | Verdict | Why |
|---|---|---|
| Three tests delete by dates, not by `+SECONDS` (N40) | As strict | The spans and the assertions are the same, and one also demands the refusal. |
| `test_safeguards.py` and `tests/life/room.py` give `Known.erasures` (O40) | As strict | It is what the leader now passes on. No assertion changed. |
| `tests/life/disks.py` counts `put_note` as a write (Q9) | Stricter | A disk's faults reach the annals too. |
| Q9's expected failure passes, and has a case of 256 meetings | Stricter | Its earlier cases stay. |
| B15's expected failure is now of a disk that refuses every write | Justified | Its body is the same, and its bench has no reserve. A disk that stays full has a new test, with a real folder. |
| O71's test uses a stream that has a term | Justified | A gateway's streams have one. It no longer shows that keepers erase expired sound of a stream with none, and they do not. |
| Three planted bugs follow their lines, and those of destroying run `test_expiry` too | As strict | Each plants the same fault. |

## The tests of tokens, captions, enrolment and the library, and N6
| Change | Verdict | Why |
|---|---|---|
| N6: the audit takes a stream with no takeover as a chain of one | Stricter in one way, and **weaker than the measures** in another (N133) | Such a stream now answers for its filtered talker too. But it is also excused from the talker in all its sound, which the measures allow only across takeovers. A planted stream that mutes that talker has 28 misses by them, and now no breach. The old figure is only a count, and `micmesh check` still has the old rule. |
| X51's expected failure asks for 503, not 401 | Justified | The token is refused either way, and a proxy with no archive cannot know of the revocation. A lost folder and a disk that is rolled back stay expected failures. |
| U53's expected failure, which asked for a later start, became a test of the words shown | Justified, but narrower | It asks what a reader sees, live and in the transcript. Its recogniser is scripted to repeat the words exactly, and U53's page says that a real one leaves up to four. The first test has since been put back beside it, and passes. |
| U50's expected failure passes with five halts | Stricter | By reading. It keeps its assertion, and adds two. |
| D11's expected failure has three cases | Stricter | By reading. The case with no archive is the old one, and still an expected failure. |
| Stand-ins have `sure`, `earlier_streams`, a role, and one more argument of `Admission` | As strict | By reading. No assertion changed. |

## The tests of outages, jams and inherited frames
| Change | Verdict | Why |
|---|---|---|
| A talker who came and went must begin at 2.4 to 3.2 s, not 3.2 to 4 s (N3) | Justified | The old bounds demanded the bug. The window is as wide, and the bounds of the end are the same. |
| X21's expected failure passes through a new helper | As strict | Its old body was run against the new code, and passes too. A restart and a test of no second stream were added. |
| The forger of `test_hostile_radio` sends the first part of a long announcement | As strict | By reading. Before, such a draw ended the test with an error. No forged announcement of several parts is put together, now or before. |
| `split_with_no_archive` patches `trim_s` out (T10) | Justified | By reading. The standby would otherwise lose the wrong clock that those tests are about. No assertion changed. |
| The expected failures of C7, C17, X12, A11 and L12 pass | As strict, or stricter | By reading. Each keeps what it asserted, and C7's and C17's ask more. |
| N8's new test lost its case of two nodes, in the commit after it | Narrower, for no need, and put back | That case was run against the later code, and passes. So does the story with real processes. |

## The tests of the guard, fallbacks and the survey
| Change | Verdict | Why |
|---|---|---|
| The guard's test of a small risk first lets it hear its talker (A7) | Justified | Its old loud case fails on the new code, as it should: a new head now opens at 1.2% whatever the level, and so lets more of others' sound in. That rule has its own test, and the old assertion stands for a head that knows its talker. |
| The largest room's survey stubs `leaves_doubt` (G10) | Narrower, and undone with N175 | With doubt, only 192 of its 250 nodes were told in the test's time. |
| X4's expected failure passes for lost frames, and has a case of coarse ones | As strict | By reading. The case `lost` is the old body, with the same assertion. |
| U50's expected failure passes, and a halt of 4 ms is a new one | Stricter | Its old body was run against the new code, and passes. |
| X21's expected failure; N3's bounds; the forger's first part | Agreed, by a second reader | X21's old body passes. N3's talker begins at 3.2 s, so a stream that starts later lacks words. The forger drops only parts that used to end the test with an error. |
## The second fixes of erasures, restores and tokens
| Change | Verdict | Why |
|---|---|---|
| X51's former expected failure asks for 503, not 401 | Justified | The token is refused, and only the archive could say why. With the archive up, 401 is still asked. |
| X51's tests ask `GET meetings`, not `GET rooms` (N131) | Narrower, as the fix is | A token that may be revoked now sees the rooms' status. A new assertion shows that it gets no title; none shows that it gets no names. |
| X51's test asks for 503 to the old code, not for a new code (N131) | **Weaker** (N161) | Nothing showed that a code which the register never saw replaced stays out. N161's test now does. |
| `split_with_no_archive` patches out `trim_s` (T10) | As strict, and needed | With the stitcher's slew planted out, 505 of 507 frames are given with the patch, which fails the test. Without the patch all 507 are, and the fault would pass. |
| The hostile gateway's test has a real report, not a `Mock` | As strict | It fails when `_MOST_COMPARED` is lifted. `earlier_streams` and `began_at` are empty, so it does not bound the work for those. |
| The audit excuses only streams that a takeover joins (N133) | Stricter | By reading; its 15 planted cases pass. Any other stream answers for both talkers, by the worse margin. |
| N61's test has one more assertion (N117) | Stricter | By reading. |

## The last fixes: dropouts, restarts, replaced proxies and codes
The fixes of N134, N145, N147, N160 to N163, O61, O63 and O90 changed no checker, and only added to the older tests. By reading:

| Change | Verdict | Why |
|---|---|---|
| N145's own new test got cases with no archive | Was narrower; now stricter | A kept disk after four streams was tried only with the archive away, and given 8 s more. The case is back, and every case has the first 20 s. |
| N134's expected failure names no exception | Loose | Any error would satisfy it, and not only a failed assertion. |

## Before the release of 0.3
Each verdict is by someone who did not make the change, and by reading unless it says otherwise.

| Change | Verdict | Why |
|---|---|---|
| A standby in a minority has 9 s again; the explorer also plays one that is not told of its leader; the tests of N8, N145, U53 and X51 have their cases back | As strict as at first | The system was mended where they failed. U53's second test switches a new cut off. |
| N61's story asks its own archive whether it answers, and N117's expected failure became `test_late_frames.py` | As strict | Its stand-in had said that the archive was up. No assertion changed. |
| X51's stories wipe the gateway's new store | As strict | That keeps their premise. |
| X12's test with an empty disk waits 33 s, not 8 | Weaker, and undone | It waits 8 s again, and the gateway dates that past sooner. |
| The explorer's sound goes on while the gateway says that a past is owed (O122) | Weaker, and undone | The explorer is as it was. A gateway that must exit just then fetches some minutes of that past, and more is [O221](bugs/O221-a-run-that-ends-just-after-a-long-outage.md)'s expected failure. |
| A2's expected failure accepts a refusal of the 177th unmute | Another demand | The old one asked for one way to mend it. No span is lost either way. |
| Z40's expected failure | Justified | The old one demanded the loss of a second talker's sound. It is tighter where voices are known, and now expects a repeat of over 2 s where they are not. |
| O42's test of a gateway that was off keeps its date file, and deletes only up to the close | Easier, and put back | The old form is an expected failure again, and the easier one has its own name. |
| O72's expected failure was replaced | Narrower, and put back | An `end` that is already in an archive was no longer tested. |
| The stories' nodes kept their date | Weaker, and undone | Room time went back in fewer stories. A power cut now wipes it. |
| The seeds that `tests/life/safeguards.py` tries first | As strict | Three were run with and without their safeguard. One safeguard now rests on a single seed. |
| The archivist's meeting is closed; expected failures of G1, X4, N163, O62, O91 and the survey pass | As strict, or stricter | They keep their assertions. |
| Q10's client resumes when it is dropped (N300) | Marginally weaker, and undone since | The test is again as it was, and [the system is mended](bugs/O261-a-restored-proxy-left-a-search-to-lapse.md). |
| N240's own new test covers only a stream that lags | Narrower, on purpose | A stream that keeps up is deleted as far as the room is saved, which an older test demands. |
| O142's own new test is an expected failure | Not read by another | Its fix was undone. Its body is the same. |
| O119's expected failure passes, and names its backup | As strict | Another fix made its seed draw a harmless backup. With the first one it was run, and fails without its own fix. |
| N340's test of the nodes, under an order to listen | Guards nothing | It also passes without the nodes' part of that fix. It now says that it is a control, and a new test shows the fix under both orders. |

## Before the release of 0.3.1
The four tests that were called weaker above are as they were, and someone who did not undo them has compared each with its old form. These verdicts are by such readers too.

| Change | Verdict | Why |
|---|---|---|
| The judge of split rooms, and its sound cards, go by the monotonic clock (O300) | As strict | Only the clock changed. |
| The explorer is as it was, but a gateway that must exit has 21 s for a dated past | As strict | The explorer's limit is the same. The gateway uses more of it. |
| The two tests of a past that waits to be dated were made to wait 25 s | As strict where the past waits; **weaker in one of six cases** | Both forms run. With prompt dating the past no longer waits, so a killed gateway is an ordinary takeover, and its declared repeat of at most 1 s is not counted. The old form fails there. |
| The tests' mouse aims again (O321) | Slightly weaker, and narrowed | It forgave a control that moved. It now forgives only one that a stale page has hidden. |
| The deletion stories must find the sound on the servers first | Stricter | They had searched compressed files, and found none even before. Their check of stations' disks leaves out the file `reserve`. |
| `run.json` had the time until a kill's victims had exited, which the judges excuse (O280) | Weaker, and undone | It has the time until the signal. |
| The two judges of whose a stream is (N291), and of the second after a fault (L13) | Stricter | They count more. The README's figures are by the old ones. |
| N293's expected failure passes, with its error measured above 100 Hz | Stricter on marking | Lower sound is outside the promise's band. |
| The desk's test compares with `Passthrough` | As strict | It is still exact. |
| O142's expected failure | Justified | Its body is the same, and it fails at its first assertion. |
| Expected failures of A1, C2, N224, N330, N351, O118 and R31 pass | As strict, or stricter | They keep their assertions. |
| Stand-ins for a search and for the archive's reader, and refitted planted bugs | As strict | They follow the code that they stand in for. |

**The planted bugs.** All 157 were planted at f99bc487, with the likeliest test first. Three survived, each hidden by a second safeguard, and now have tests of their own. One is caught only by a timeout.

## The orders as facts
Someone who wrote none of it compared each older test and judge with its form at 419c8d74, and ran the old form where that could be done. Of the tests of pages, sound cards and files, only the assertions were compared.

| Change | Verdict | Why |
|---|---|---|
| The stories' oracle, `audit/` and `micmesh check` | As strict, or stricter | The first two are unchanged. The last has a fifth promise. |
| With two proxies, `rivals.py` lets sound of two meetings at once go with either, and a proxy has 3 s to hear of an order | Justified | Stories with one proxy use neither. With two, no story shows that such sound must go with a deletion. |
| The stories' last check left out frames that had gone earlier | Weaker, and undone | An order that covered them then must still do so. |
| Most tests of old folders, replaced proxies and stepped clocks became stories | As strict, or stricter | Many now demand that sound is served, or gone, where it was only withheld. |
| Three stories took a deletion's answer without regard to its outcome | Weaker, and undone | 200 means that the sound is gone. |
| The stories' operator has the proxy catch up before most orders; nine seeds were dropped; a rule's removal is shown by a scripted story | Narrower | `test_stale_orders.py` has orders from a stale list. No test shows that drawn stories notice a removed rule. |
| A listener got an `unsure` gap, and not the late frames that an erasure spares | Weaker, and undone | The system was mended: [R90](bugs/R90-a-listener-did-not-wait-for-a-search.md). |
| Nothing checked that an erased name or an expired title leaves the proxy's disk | Weaker, and undone | The tests look for the sealed bytes. |
| A restored meeting's token was tried only with a gateway that knew the later meeting | Weaker, and undone | In two of three cases it now knows nothing. |
| An earlier version's erasures that had only been noted | Dropped, and put back | They are carried out after an upgrade. |
| An unlisted meeting was looked at only after 70 s; a restored code could get 401 or 503 | Weaker, and undone | It is withheld at 3 s. The code gets 401, since a restore replaces it. |
| A mute that comes after its own unmute hid nothing, and now could need a person | **Still weaker** | The test again demands that no person is needed. That speech is withheld for up to 5 s. |
| What a gateway records after a stop that it never learns of is withheld, and no longer erased; a mute before a power cut of months is fetched and withheld | **Weaker, by design** | Only the gateway that made a take erases it for a stop. No reader gets that sound, and a person can erase it. |
| O263's expected failure has a reader with a small buffer | Narrower, and justified | With the old reader 127 frames still came. What has reached a client's machine cannot be taken back. |
| A gateway's false mute | **Dropped** | A stolen gateway can now erase its room's sound through a proxy too. [docs/internals/orders.md](../docs/internals/orders.md#limits) says so. |
| A report of thousands of streams was taken in small parts; a retention left no segment; a proxy's work was level from its start | Slightly weaker | Now the work is linear and capped, one summary may stay, and the work is level after 140 s. |
| Tests of the register, blind spans, overheard revisions, `deleted-until`, clocks that were set on, and NATS's `max_age` | Rightly gone | Their code is gone. Stories assert the outcomes, and 0.3 already took any `max_age` away. |
| Tests of the pages, sound cards, folders and logged plans; expected failures of E1, G1, G11, L1, N62, N441, N501, O42, O72, O205, O207, O240, O281, O302 and O313 that pass, wholly or in part | As strict, or stricter | The guide's simulated cards no longer drift against each other. |
| The oracle no longer takes an opening for lost once a proxy lists it | Other demands | That sound is then the new meeting's, both to cover and to demand. The oracle now hears this one thing from the system. |
| A dozing client's test let the alarm `saving_behind` pass | Weaker, and undone | It passes without that. |
| The help may list 21 commands | Weaker by one | The new one is `upgrade`. |

## The faster room, the store and several proxies
Someone who wrote none of it read every change to an older test, judge, stub or import contract from b0bde145 to fc249002. The old forms were not run again. The restored ones were run, and pass.

| Change | Verdict | Why |
|---|---|---|
| `micmesh check`, the audit's judges, the explorer's judge, the stories' oracle and `scenarios/` | As strict | They are unchanged. |
| The audit and the explorer use `--heads auto` by default | **Other coverage** | Rooms begin with a pair, and a busy machine keeps it. So faults that struck a head for each group now often strike a pair. No target of `make` gives `--heads each`. |
| The explorer's stub head answers as a partner; the test of a silent head is pinned to `each`; that of a dead head runs both designs | As strict, or stricter | The stub does not model a partner that covers unasked. `node/test_pair.py` tests that. |
| The stubs bypass the high-pass filter in two places | As strict | They bypassed it before. A fallback's two blocks are now joined in Python there, so the explorer does not run the native join. `dsp/test_codec_kernel.py` does. |
| The test of a processor with other rounding patched code that a rescue no longer runs | Weaker, and undone | It could not fail. The rescue now decodes with the numpy reference and another transform, and must fit the native decoder's digests. |
| The spatial kernels were compared with 5 and 14 microphones, to 0.2% of each value and 0.1% of the mean | Weaker, and undone | They are also compared with 2, 7 and 24, to the old 1e-4 of the largest value. The filter does not run for one microphone. |
| A new coordinator's test asserted only its choice of heads | Weaker, and undone | It asserts the limits again. |
| Three planted bugs no longer fitted the source | Weaker, and undone | They and a fourth, for the pair, were planted and caught. The other 149 fit, and were not planted again. |
| The other tests of load shedding expect two heads where four fitted, and one where there were two | Other demands | They follow the new order of shedding, and are still exact. A dead head's streams are shared a second later, and the survivor must have them meanwhile. |
| Two tests of the tracker call the numpy twins of `pair_peaks` and `leads` | Slightly weaker | Their assertions are the same. Another test holds the C to the twins, within 0.1%. |
| The codec's test of a second layer compares the native encoder with the reference | As strict | The encoder under test is still the one that nodes run. |
| The gradient's test uses layers that are not rounded | Narrower | Its tolerances are the same. It no longer shows that training matches the 8-bit layers that nodes run. |
| The explorer's test of destroyed frames lets `speech_missing` pass once fetching is sabotaged | Slightly weaker, and justified | Both other breaches must still be named. With no sabotage it still allows none. |
| X21's expected failure passes with a scripted second tracker | Narrower | It shows that the speech is fetched, and not that the real tracker finds that talker. It still fails if the coordinator dies. |
| Stolen nodes lie about the time in every answer | As strict, or stricter | An announcement could undo the old lie. |
| The labels' wiretap notes the microphones by head and slot | As strict, or stricter | A partner may send a frame later than it made it. Each frame is held to its own estimate. |
| A node may import `array`, `copy` and `types` | As strict | They open no clock, file or socket. |
| The largest room's survey also stubs `shows_promptness` | As strict | The evidence was stubbed already, and both assertions are the same. |
| The checker may reach `dsp.codec.pcm` through `archive.segment` | **Weaker by one import** | It reads a copy with plain samples, and computes their digests itself. The linter would no longer notice if it decoded a segment. |
| The other import contracts | As strict | `clear` moved down a layer. The new `dsp.native` and `dsp.primitives` may import each other. |
| Three tests of TLS floods run the copier on the test's loop | Narrower | Loads and limits are the same. They do not flood the copier as a process of its own. |
| The tests of erased titles, stored venues, the proxy's children, an erased export, the relay and a verdict across a split; expected failures of O352, R92 and R201 that pass | As strict, or stricter | They keep their assertions, and most have more. |
| O340's expected failure passes | Stricter, but it fixes a limit in place | Its second case asserts that expired sound is still served if the closing proxy never had the servers' date. |
| R202's expected failure has a new name | As strict | Its sound and its assertion are the same. |
| Imports, stand-ins and planted bugs that follow moved code; 16 workers in `make test` | As strict | No assertion changed. |

## Roles, Wi-Fi, captions and the cheaper gateway

Someone who wrote none of them read each changed test, checker, stub or import contract from cc0e9a8e to e31b1788, and the two earlier changes that were unread.
The old forms were not run again. The restored ones pass, but have had no second reader themselves. Rates of failure are the authors' own.

### Weaker, until [the next reading](#the-weaker-checks-restored)

| Change | What now passes |
|---|---|
| `test_echoing_room.py` no longer forbids a fourth stream in the whole mesh | A spare stream for up to 26 of the 40 s. That test would pass without the rule for sway. The old claim was false in 2 seeds of 8. The tracker alone must now have a median of exactly three tracks in 21 hearings, and "always three" is X5's strict expected failure. The file also passes with the AVX2 kernels. |
| `test_blind_rooms.py` asks for at least two streams after a reboot in a jam, and not exactly two | Speech that comes twice. Two copies of one talker could also hide the loss of the other. The old form had begun to fail on its seed, and the system was not mended: it is Q604's strict expected failure, over 30 seeds. Nothing bounds how often it happens. |
| `test_dozing.py` counts in a window without news, of four that it tries, and asks for two reviews where it asked for three | Needless news in three windows of four. The floor falls only once clocks have learned, as dozes are then longer by design. The ceilings and the deadlines for new leaders are the same, and a second case adds a ceiling. |
| The help may list 23 commands, and not 21 | `captioner` and `doctor`. The limit was raised to fit them after it failed, and the test's name still says twenty. |
| A dead recogniser's draft is tested on the board, and not through a proxy | A proxy that drops the draft when its recogniser dies. By design the draft now waits 50 s for a successor, and the board's test is exact about what follows. |
| The attendees' page must say "Machine captions", and not "English" | A page that does not say that its captions are only in English, as they are without Whisper. |
| The client may import the nodes' speaker net, from `client.asr.built_in` | Code that the checker shares with the nodes, in the two figures of captions. No breach and no other figure uses it. |
| `caption_wer` takes the default recogniser's final pass, and names that were corrected later | It still has all the time that it needs, which matters far more with Whisper. So it can be better than live captions, and cannot be compared with older figures. [The manual](../docs/reference/measures.md) gives the method. The day's ratio is over the same recogniser, which is fair. The recogniser of `wer` is the same. |

### The lab's priorities help its figures

| Niceness, as root | Before | Now |
|---|--:|--:|
| Proxy and recorder | -6 | -20 |
| Gateway and relay | -6 | -11 |
| Senders and heads | 4 | -7 |
| Coordinator | 4 | 0 |
| Spares | 4 | 4 |

They change nothing on virtual time. On a full machine they decide who waits, so gain and the shares of late and degraded frames are partly the lab's work.
In [one pair of runs](roles.md), the nodes' priorities alone took the gain from 1.7 to 4.3 dB. The lab also gives its nodes longer to start, which saves a room's first words on few cores.
So a comparison with an earlier version on a full machine is not one of the product alone.

Nodes with processors of their own would not wait for spares either. But those of `micmesh host` do, and so do those of a lab that is not run as root, which was not measured.
The recorder is the client whose times are judged, so putting it first can also hide the late order that [a venue showed](gateway-cost.md). That was never reproduced.
The manual named only the senders' priority. [It now gives them all](../docs/internals/overload.md).

### Weaker, and undone

| Change | Now |
|---|---|
| `test_kernels.py` left the resampler to `test_polyphase.py`, which ran one variant and gave it no wrong arrays | Each variant is held to scipy and to the twin, and must refuse wrong arrays and a reading past the end. |
| The explorer took degraded frames for a recovery if every fast node was gone for good, even in a schedule without slow nodes | Only a schedule with slow nodes has that excuse, and only `--boards` draws those. Frames must still be on time. |
| The export's test counted only the logged exports that succeeded | It counts all three, and the two that succeeded. |
| The node's new layer `roles` was optional in its contract | It is required. |
| Two planted bugs no longer fitted the source, and a third was rewritten without being planted | All three were planted and caught. The others fit, and were not planted again. |

### The rest

| Change | Verdict | Why |
|---|---|---|
| `test_format_3.py` lets the last leader lead | **Narrower**, and justified | Its assertions are the same, but the gateway that was killed never leads. The test moves even the newest pages, which no server does. In one run with a server's own mover and the killed gateway leading, the assertions held, after a wait for the deleted meeting's 404. That mover left this small archive's only file in NATS. So no test has that gateway lead after sound has moved. |
| The explorer and `check` do not take a node without a microphone to have recorded | As strict | Such a node has no sound to owe, and in a room with none the sets are the same. It was changed after seed 451207 failed, and the check was the thing at fault. |
| The explorer's stubs take a scripted processor time, and wired nodes are never slow | Other coverage | No schedule has a slow node on a cable. |
| `test_load_shedding.py` gives a load where it gave late wakes, and the partner goes after 5 s of strain | Other demands | They follow the new rule, and are as exact. Three new tests say when nothing may be shed. |
| Q600's expected failure is scripted, and no longer seed 772014 | As strict | It asks for every digest, and a passing twin asks for the sound. |
| A steady gateway does 25 to 44 chores in 50 slots, and not 50 to 74 | Other demands | The ceiling is lower. No frame may be late or degraded, and a new test bounds the wait for `saved`. |
| The stuck disk's second wait runs in a thread | As strict | A wait would last an hour, and fails the test after a minute. |
| The last exports of `test_stored.py` have a start or a stop | As strict | Every span that is judged lies within them. |
| A proxy briefs the gateway in the test of an age that contradicts the floor | Justified | Nodes now erase a missed mute only after a proxy's word. The assertions are the same, and `life/test_found.py` tests that rule. |
| A talker is erased again at two fixed places in a page | Stricter | One is the place at which the time of day had sometimes made it fail. |
| The tests' listing of a store is made again if an object has gone | As strict | Only a missing file is retried, and the whole listing is read anew. |
| The simulated hub's `version` is written once | As strict | Its text is the same, and sysfs never shows it empty. |
| A gateway's children count towards its processor time; a gateway's own syncs are not logged | Stricter; as strict | Only a node's sync can justify a `saved`. |
| The end of a recogniser's warning, Q409, a second seed of the keepers' outage, a lent processor, a crash's traceback and a refused upgrade | As strict, or stricter | They keep their assertions, or have more. |
| Imports, signatures and stand-ins that follow moved code; the other layers; Moonshine as the tests' recogniser | As strict | What they assert is the same. So most tests of captions do not run the default recogniser. |

## The weaker checks, restored

Someone who wrote none of them took up the checks that the last two readings left weaker, at 6206a5eb. The new forms were run, and pass. They have had no second reader.

| Check | Verdict | Now |
|---|---|---|
| `test_echoing_room.py` | Stricter than it was left, **but not restored** | The mesh is played with eight seeds. One at least must never have a fourth stream, and spare streams may last 5 s on average, where they could last 26. Seven had none, and one had 3.6 s. The old form is false, and stays X5's strict expected failure on the tracker. |
| `test_blind_rooms.py` | As strict about loss; the rest is Q604 | Each stream is traced to its talker, so two copies of one cannot hide the other. That holds in 20 seeds, where one was played. Three of the first 19 had some speech twice. At least 9 of 20 must have none, and "never" stays a strict expected failure. |
| `test_dozing.py` | Restored | On a radio that loses nothing, each of four windows must have no news, and keep the old ceilings. With loss, it now fails if every window has news. The floor of two reviews was right: nodes whose clocks have learned doze longer. |
| The cap on commands | The change was right | `upgrade`, `captioner` and `doctor` are things that users do, and hiding them would help nobody. The others are capped at twenty, as at first. The help is also held to three headings of at most eight, and the test's name says so. |
| A dead recogniser's draft | Restored | It goes through a proxy again, with the old assertion. Only the wait for a successor is shortened. |
| The attendees' "English" | Restored, **and the product was wrong** | Captions are in English alone by default, even with Whisper, and the page no longer said so. It now names the meeting's languages, or English if the recogniser knows no other. |
| The two exemptions from import contracts | As strict for the checker | Two more contracts hold the checker's use of the archive to `archive.copy`, its use of the client to `words.py`, and the client away from the codec. A test traces every call of a check, and finds none in the nodes' code, the segments' or the client's. The client's use of the speaker net is right: it is the product that is scored. |
| `caption_wer` | The change was right | It must repeat on any machine, so it never had a limit of time, and it must score the recogniser that ships. It is the figure of a captioner that keeps up. `MICMESH_RECOGNISER=moonshine` gives the old recogniser's, whose drafts are what an English meeting keeps when the final pass is behind. |
| The gradient's test | The change was right, but left a hole | The old form fails: 4 of 928 cells are out by up to 0.047, against 0.03. That is the rounding to bytes, which [costs 0.00 dB](fused-filter.md). A new test holds the nodes' filter to the trained one within -32 dB, over 40 frames and in each variant. It is -40 with AVX-512, -37 with AVX2 and -43 plain. |
| X21's scripted tracker | Restored | A second case gives the real tracker the sketches of two real voices, and it finds the stranger. |
| Three tests of TLS floods | Two restored in substance | A copier in its own process is stopped while 400 greetings arrive. It must then answer the operator's among the first 200, in three cases, and pass on a mute. Greetings to a round of the loop, and those before a mute, can be counted without a race only on the test's loop, so that change was right. |
| Two tests of the tracker | Restored | They run the native code as well as the twins, with the same assertions. The native search takes sketches, so its mouths are made as much louder as two bits a bin lose. |
| The explorer's `speech_missing` | Stricter | The set of breaches is exact again. In that test the explorer reports 1 s of missing speech, and not 2: it must with the sabotage, and must not without. |

**A wrong guess:** that the whole mesh would always have a spare stream without the rule for sway. Five seeds of eight then had one, for at most 7.8 s, and the new test still passed.
So only the tracker's own tests guard that rule.

The five restorations of e31b1788 were read too:

| Restoration | Verdict |
|---|---|
| The resampler | As strict. Each variant meets scipy and the twin, and each argument is wrong in turn. |
| The explorer's excuse for a degraded room | As strict. Only `boards.py` gives a schedule slow nodes, and only while no fast node is left does the excuse hold. |
| The logged exports | Stricter than either earlier form. |
| The layer `roles` | As strict. |
| The planted bugs | As strict. All fit the source. The four that had been rewritten were planted again, and caught. |

These were changed so that they cannot fail by chance:

| Test | Change |
|---|---|
| `test_format_3.py` | A deleted meeting is shown while a proxy is still sweeping it, so the test waits for its 404. It now also demands that the meeting's export is refused at once. |
| A restart while catching up, in `test_owed_sound.py` | Four seeds took 22, 18, 18 and 19 s. The limit of 25 s is now on the median of three rooms, and one may take 35. None of the three may have a hole, where one was played. |
| The sites' history, and a venue's orders | History had 5 s to come, and is now read until it stops. A request had 5 s, and has 60. Neither time is promised, and the judges are the same. |
| A deletion from full servers, in `test_supervisor.py` | Saving took 118.6 of its 120 s. The test's gateway had no scrubber, so its writer gave way for the whole two minutes. It now scrubs, but only once the proxy alone has erased the meeting. The limit is the same, and the test takes seconds. |
| The printed link with TLS, in `test_guide.py` | It took the first HTTPS link, which can now be the phones'. It takes the one with a token. |

## A second reading of the changes since 6206a5eb

Every hunk that takes a line out of an old test or of the audit was read. None was run for this reading, and none was restored.

| Change | Verdict |
|---|---|
| A restart while catching up | Looser in time: the first room may take 35 s, where it had 25, if the other two keep to 25. Stricter on holes. |
| A deletion from full servers | Looser in time: erasing and saving have 120 s each, where they shared them. It no longer shows that saving resumes with no scrubber. |
| `test_format_3.py`, and a venue's orders | They wait longer, for times that are not promised. The export's refusal is stricter. |
| A gateway that comes back to a muted room | As strict for the sound. It may be busy at 15 s, if it was idle before and is at 16 s. |
| The echoing room | Stricter on average, over eight rooms. No single room has a limit on its spare stream now. |
| A leaver's stream | As strict, for a [changed rule](silent-doubles.md): 6 s of another in 48 s now ends it, and a new case waits. |
| The attendee's page | As strict: the words "Machine captions" are demanded by another test in its file. |
| Reboots in a jam, the explorer, dozing, O362, U11, the tracker's two codes | Stricter. |
| The rest: paths, arguments, the clip, the correction's marker, the count of commands, the audit's wait for its proxy | As strict. |

## After 0.4

Each group of changes had a second reader who had not written it. They read the diffs, up to 2a28449d, and ran only one old form again.
Nobody read the remade `stored/format-4`, most of the new tests, or all of the scripts that were adapted to rerun bugs on real processes.

These limits are back: 25 s to catch up in each room, one limit for a deletion from full servers, at most seven blind rooms with speech twice, no spare stream in any run of the echoing room (KN50, as an expected failure of X5), and a search's first answer.
`make audit` has a run with `--heads each`. A skip that is not listed fails `.ci/run` (KN55). The venue's audit has not been run with its stricter search.
Also back are the known talker's hearings in the blind rooms, two keepers in every `saved`, the ids that 0.4 stored (as an expected failure of T10), and the full tests of FO2, FO3 and FO5. A timeout fails the echoing room.
The chair still repeats a refused order, but `audit/strict/refusals.py` now wants a fault for each refusal. It has judged no real audit that had one.

All other changes were found as strict or stricter, but for these:

| Check | What is easier | Needed? |
|---|---|---|
| 49 tests with `@blindly` | They give orders at a cut-off proxy with its refusal patched out. | Yes. `life/test_told.py` has the shipped path. |
| `life/staff.py` | An unmute is dated when the proxy takes it, so this oracle cannot see FO1. | `life/answers.py` draws that case. |
| `proxy/test_lasting_access.py` | A restarted proxy must serve tokens before the gateway is wiped, and not after. | Yes, by X51 |
| `dsp/test_guard.py`, in doubt | A level of 0.5 is muted at once, where 0.3 was. A new test has 0.3 from its third frame. | Yes, by P61 |
| `gateway/test_catch_up.py` | It judges after 32 punctual frames. | Yes, by KN25. FS3 is what it then misses. |
| `benchmarks/browsers.py` | The truth goes through the bridge's levelling, so harm by that is not seen. | Yes, by KN38 |
| `trust/test_lobby_attacks.py` | Nothing asserts the warning of taken nodes. | Yes: WK30 removed it. |
| `audit/privacy.py` | An unjudged run under 0.3 s after any judged frame no longer counts as the erased talker's speech. | After a silent frame, by TK1. Not after sure speech, where it is still erased. |
| `audit/chair.py`, doubts | It has each doubt about an erased voice erased at once. So none lasts, and none is kept. | Yes, by TK1: the judge wants those moments gone. |
| `audit/chair.py`, whom it erases | It never picks a nameless remark. | In part. Remarks had displaced the talkers, but it could erase both. |
| `life/answers.py` | A start within 0.1 s after a stop that no gateway had need not listen. None of its sound is judged. | Yes: P116 lets the stop win. |
| `life/test_wrong_dates.py` | The forgotten meeting has 0.01 hours, not 12. The old form fails. | Yes: it passed only by TP7's bug. |
| `gateway/test_failover.py`, a power cut of all | The case that passes cuts just as the journal is synced. A cut within the sync is an expected failure of X57. | No. The old cut at 1 s passed by luck, but should have stayed as a third case. |
| `gateway/test_door.py`, a fresh client | Nothing checks that it gets a young stream's present while an erasure waits and the archive is away. | No. To be put back |
| `gateway/test_resuming.py` | With one server dead and two restarted, no old frame comes until the third is back. | Yes, by N62 |
| `gateway/test_saying_what_one_has.py`, C10 and X2 | The expected failures wanted `groups`. They pass with `earlier_groups`, which an older client does not know. | Yes: P2 forbids `groups` there. |
| `lab/simulator/hosting.py` | A standby always knows that a killed gateway is down, as it would not after a power cut. So no kill starts the wait in which GS5 was. | No. It could play both. |
| `proxy/test_destroying.py`, with the proxy off | The case moved to `gateway/test_unvouched_history.py`, and no longer goes through a proxy. | Yes: N62 is mended in the gateway. |
| `archive/test_store_settings.py` | It no longer checks that `verify` fails on a store under another token, and says what to do. GA4's test checks only `scrub`'s status. | WK13 ended that case. The check could have moved to GA4's. |
| `archive/test_others_lost_corrections.py` | FA3's expected failure read to the end of the hour. The test that passes reads one second, at three places. | No. It could do both. |
| `dsp/test_guard.py`, `dsp/test_talkers.py`, `node/test_head.py` | The tests of a stream that doubts its own track are gone. Nothing checks that an own voice which the filter misses under loudspeakers is still heard. | No. That case is back. It passes if no other track has the voice, and is an expected failure of P61 if one has, as in the old test. The stream then ends (`node/test_unsure_streams.py`). |
| `field/test_guide.py` | It also waits until the meeting is no longer `saving`. | Not known. Two exports differed once, and that was not traced. |
| `phones/test_outage.py` | The outages of 0.3 s and 6 s are checked up to blocks 445 and 1,300, not 1,400. | No. The outages themselves are still covered. |
| The script that reran TR5 | Any refusal counts as the right one. | No |
| The script that soaked corrections | Of two lines of one moment in a reading, only the last is judged. | No |

## Those that were eased without need, put back

| Check | Now |
|---|---|
| `audit/privacy.py` | A short unjudged run is excused only after a silent frame. |
| `audit/chair.py` | Every fourth room also has a nameless remark erased. |
| `gateway/test_failover.py` | The cut at 1 s is a third case. |
| `gateway/test_door.py` | A fresh client of a young stream must get the present, in a stream that the gateway begins for it. |
| `archive/test_store_settings.py` | `stored/test_unread_stores.py` demands that `verify` fail under another token, and say what to do. **It failed:** `verify` said that the archive held no audio. That is mended. |
| `archive/test_others_lost_corrections.py` | It also reads to the end of the hour. |
| `lab/simulator/hosting.py` | Unchanged. The explorer plays each schedule with a standby a second time with no word from a proxy, and there a kill does start the wait. |
| The script that reruns TR5 | The refusal must name the silent server, and end when that is back, with the correction in force. |
| The script that soaks corrections | Every line of a reading is judged, and two lines of one moment are a breach. |

Two tests changed with their fixes. In `proxy/test_crossing_transcripts.py`, a line that is given up stays as a provisional one until it is read again (GA5).
`proxy/test_connections_out.py` counts readings of the authorities by another call (UO1).

`proxy/test_named_streams.py` failed once on a busy machine, when a doubt's clip was answered "ask again". Letting the test ask again was easier, and is undone.

## A second reading of a3792274 to aa9e937b

| Check | What is easier | Needed? |
|---|---|---|
| `test_remarks.py`, KN18 | Its expected failure moved from 11.5 s to 11.8 s, though 11.5 s still fails. | No. Both are now played. |
| `audit/` | Runs no longer stop 10 s after the sound. The checker has `saved_late` for that limit, and the audit has nothing. | No |
| The explorer, and `test_owed_sound.py` | Closing may take longer. | Yes, by O221 |
| `test_mixer.py`, `test_unheard_speech.py` | They expect late sound, and sound from just before an outage. | Yes, by their fixes |
| `test_door.py`, a slow reader in a mute | It is dropped, and gets no gap. | Yes, by UK4 |
| `test_crossing_transcripts.py` | A line that is given up stays. | Yes, by GA5 |
| Two walk-throughs with phones | They use `--insecure-phones`. | Yes, by WK39 |
| `test_fuzz.py`, the epoch rule | Stale frames are injected, so it no longer shows that drawn schedules find that bug. | Its 100 seeds no longer did. |

The rest were found as strict or stricter.

## What became of those

| Check | Now |
|---|---|
| `audit/` | It has `saved_late`, with the checker's limits and no excuse. A planted breach is caught. One room with 22 faults passed on virtual time (seed 61101); it has judged no run in real time. |
| `test_fuzz.py`, the epoch rule | Drawn schedules find that bug again: seed 57 does, and passes if playout keeps its half of the rule. The sabotage had come to remove the lending of nodes too, which ended most runs early, so that is now overlooked. Only a fall within a stream counts. Seed 57 alone of the first 87 has a stale frame, also with a head for each group, so the injected frames stay as a second test. |
| `proxy/test_named_streams.py` | Unchanged. Its failure was the product's: [TR17](bugs/TR17-a-clip-was-refused-for-no-erasure.md). |
| P141 and P228 | `make audit-figures` reruns the commands behind three tables of times, and fails at twice the page's figure. The other tables of P228 still have no check. **It has not passed, and has had no quiet machine.** On cores that other work shared, 100 rooms took 259 to 450 ms at 99% in four runs, against 2; a fifth took 87 ms, and 2.8 with the proxy bypassed. So P141's figure is unconfirmed. The times after a proxy's kill held in one of two runs; in the other a mute took 0.3 s, against 0.1. The hosted room's command was stopped before its end, and the other two were not run. |

Somebody who wrote none of them read the changes since aa9e937b to two more files:

| Check | Verdict |
|---|---|
| `phones/test_backlogs.py` | Stricter. One test no longer shortens the product's wait, and six are new. No limit moved. Two of the new ones are expected failures of GP1, and the product passed one of those before 17099b96: that is a loss in the product, which GP1's page records. |
| `proxy/test_after_a_correction.py` | Stricter. It only gained a test. |

The [soak of corrections](corrections.md#the-soak) took two lines for one moment if they began within 1 s, and so failed on the two parts of a sentence. Now either must have the other's middle, which also catches a fragment from later in a line. A second reader found that as strict.

## A second reading of 399e0e6e to 2f6ad380

The reader wrote none of these changes. The others of that span only give a stand-in a new field, drop an expected failure, or are stricter.

| Check | What is easier | Verdict |
|---|---|---|
| `gateway/test_blind_rooms.py`, twenty rooms | A nameless fetch of the second talker's microphone passed for their stream, after seed 11 had begun to fail. | Not allowed alone. The old demand is put back beside it. |
| `dsp/test_guard.py`, a doubt with no loudspeakers | Its loud case is now an expected failure. | A7's fix mutes those frames on purpose, and ends the stream. That is its cost. |
| The lab's virtual client (ST7) | It puts a rescued frame's `saved` in order, so a virtual run no longer shows a gateway's own order. | It now does what the live API does, which runs of real processes still check. |
| `gateway/test_sound_before_a_time_base.py` | An outage of 75 s need not get a second look. | It was an expected failure. All of that outage's sound must now be fetched. |
| `proxy/test_split_orders.py` | A leader alone no longer says that no meeting is open. | That is HO4's fix, and the test is stricter for it. |

## When a louder neighbour ends a stream

These have since had [a second reading](#a-second-reading-of-e3442674-to-808d186b).

| Check | What changed | Why |
|---|---|---|
| `test_guard.py`, a doubt with no loudspeakers | Its voice, at 9 times the talker's energy, is a strict expected failure. Two quieter ones must pass, and `test_unsure_streams.py` asks that a loud one is heard or ends its stream. | To let it in for good cost [one room](replaced/unsure-streams.md#a-louder-neighbour) 1,010 misses. |
| `test_unsure_streams.py`, a head's report | A loud voice with no loudspeakers must now be reported. A room that grows no louder must not. | The same |

The explorer's test of the epoch rule now overlooks `labels_two_groups`, so that a run goes on to the fall that it looks for. It plants its own bug and must find it, so that is no easier.

## Ten checks that had got easier since 7da82d50

A review of f19b7a90 listed these. The first, the second and the fifth had not been recorded here.

| Check | Now |
|---|---|
| `archive/test_union.py`, a dropped copy | The old form is back, and fails. It is an expected failure of KN45, which is open again. |
| `proxy/test_leaders.py`, I9 | Its expected failure is back, under T11. |
| `gateway/test_catch_up.py` | The old form is back, and passes. A new connection now waits only behind a late frame, which is what shows that it is sent history. KN25's own burst has a test too. |
| `dsp/test_guard.py`, in doubt | The level of 0.3 is back, as an expected failure of P61. |
| `trust/test_enrolment.py`, D11 | The case with the archive off is back, as an expected failure of N161. The API refuses that approval, so only the registrar by itself shows it. |
| `gateway/test_blind_rooms.py`, seed 11 | It is among the twenty rooms again, with the old demand. It passes, but probably by a shift of timing. |
| The explorer's closing | It has a flat 25 s again. One scripted outage of 450 s then fails, as an expected failure of O221. The same story with a longer limit still shows that all its sound is fetched. |
| `audit/chair.py` | Half of the chairs now leave every doubt standing, and both judges hold those rooms to it. Only planted breaches have shown that, and no real run. No audit yet keeps a doubt. A refused order is still repeated, but each refusal needs a fault. |
| `lab/check/truth.py` | Unchanged, since a frame of one phone matches nothing else. `lab/test_levelling.py` now holds the levelling against the bare phones: it may cost no talker 1 dB. That is one room, and not every run. |
| 49 tests with `@blindly` | Each is now also played with the proxy as shipped, where it must pass unless an order is refused. Only two pass in every case with no refusal. The others' old forms demand that a cut-off proxy take an order, which it must not, so they keep the patch for their assertions. For those, the second play shows only that a refusal is a 503 that says that nothing was done. |

A second reader found the last two rows not restored, and the others restored. The chair's change came after that reading.

## Checks that changed with format 5

Each part lists its changes as their author gave them, and then what somebody who wrote none of them found.

### Stops

| Test | Old demand | New demand | Why it is as strict |
|---|---|---|---|
| `gateway/test_overruled_starts.py::test_an_earlier_stop_that_only_the_node_has_does_not_mute_the_next_meeting` | An opening goes ahead against a stop of unknown age | Renamed `test_a_stop_that_an_opening_had_not_seen_mutes_it_until_somebody_unmutes`: it is muted, and an unmute starts it | The demand is reversed on purpose: the node and gateway see the same as in HO5's case, where they must not listen. `test_an_opening_goes_ahead_if_the_ages_show_that_the_nodes_stop_came_first` keeps the old demand where there is evidence. |
| Same file, `..._though_the_node_restarts` (was an expected failure) | The node restarts with nothing | It restarts with its disk | A node with no disk can know nothing. |
| `life/test_told_again.py::test_a_close_in_an_idle_room_spares_the_next_meeting...[True]` (was an expected failure) | The later meeting stays open | It is muted, not closed; after an unmute, speech is served | No evidence orders the two. It is weaker in that case, and both cases now also check that speech is served. |
| `proxy/test_split_orders.py::test_a_leader_that_hears_most_nodes_lets_no_wrong_id_mute_its_meeting` | Reads `current` | Reads the same meeting by id, and demands that an unmute is refused | `current` is now refused there. The same state is demanded, and one thing more. |
| `life/test_old_folders.py::test_a_closed_meeting_that_went_on_from_a_backup_is_deleted_with_that_sound` | "Only the archive knew of the close" | The nodes also lose their stops | That restores its premise; its demands are unchanged. A new test has the nodes keep them. |
| `gateway/test_expiry.py::record_with_last_years_date`, where nodes keep their disks | A proxy with no folder opens before any gateway runs | It opens 6 s later, once the gateway has heard the nodes | No real proxy takes an opening with no gateway. The demands (100 frames, all stored) are unchanged. |
| Harnesses: `life/nodes.py`, `gateway/scripted_room.py`, `node/test_muting.py` | Nodes have no disk | They have one, and confirm what is on it | No demand changed. |
| `planted_bugs.toml` | | One bug follows `recall`'s new signature; six are new (`stops`) | |

Second reading of the checks that changed with the stops:

| Test | Verdict |
|---|---|
| YO2's, now `test_a_stop_that_an_opening_had_not_seen_mutes_it_until_somebody_unmutes` | Reversed, and rightly. The node and the gateway see the same in HO5's case, so one of the two demands had to go. The price is a needless mute, which is shown and which an unmute ends. The old demand stays where the ages give evidence. |
| `..._though_the_node_restarts` | As strict. A node that restarts has its disk. |
| ZL1's, `test_a_close_in_an_idle_room_spares_the_next_meeting...` | Eased more than it had to be: both cases unmuted before they listened for speech, which hid whether the open meeting still listened. Put back: only the cut-off case unmutes. That case must also show `crossed` and not listen, and the other must have no doubt. "Muted" in place of "open" is weaker than the old expected failure, and nothing orders the two. |
| `test_a_leader_that_hears_most_nodes_lets_no_wrong_id_mute_its_meeting` | As strict, with one demand more. |
| `test_a_closed_meeting_that_went_on_from_a_backup_is_deleted_with_that_sound` | As strict. It only restores its premise. |
| `test_expiry.py::record_with_last_years_date` | As strict in what it demands. With kept disks, it no longer covers an opening that comes before the gateway's start; the cases with empty disks still do. |
| The harnesses, `test_muting.py`, `test_unmuting_with_no_leader.py`, seed 5410104 | No demand is weaker. |

These were not changed with the stops, but had lost their force, and are changed now:

| Test | Old demand | New demand | Why it is as strict |
|---|---|---|---|
| `life/test_old_folders.py::test_a_backup_of_an_order_that_no_gateway_had_answered_does_not_undo_the_close` | One holder alone knows the close | The same; the nodes lose their stops | Their disks had come to know it too, so the story passed with its safeguard taken out. It fails again without that. |
| `field/test_site_mutes.py`, the two tests of half a split room, and two stories of `story_splits.py` | An unmute or an opening at the old leader, which hears 3 of 8 nodes | The proxy first gets through to the other gateway, and the start must be taken | That start was now refused, and nothing noticed. The judge is unchanged. The far side learns of the stop just before the start, so a gateway that misses both is now played only on virtual time. Not read by a second reader. |
| `proxy/test_split_orders.py::test_with_its_standby_silent...` | A refusal | A refusal that names its cause | One demand more. |
| `planted_bugs.toml`, mute-8 | | Refitted to its source | The same harm. |

### A gateway's rights

- `tests/proxy/test_stranded_sound.py`, last test (was an expected failure). Old: another talker is served. New: exactly that talker is served, the erased one is still on disk, and all ends right once saving has caught up. Stricter.
- `tests/archive/test_stolen_gateway.py`. The ten ways are no longer expected failures; they count only the true frames, in both tiers; eight more ways. The reply trick uses a subject that a gateway may write. Of the five duties, the two old deletions now restart the servers (which seal), and the two retentions are counted by the archive's token and not by the gateway. The gateway's sweep must now succeed, where its error was suppressed. **Weaker on purpose:** a gateway alone no longer expires a room.
- `tests/gateway/test_refused_start.py`. Old: a mocked refusal must not stop the start (which contradicted test_venue). New, on real servers: a removed room's gateway starts, reads nothing, and a wrong token fails. Stricter.
- `tests/archive/test_accounts.py`. The archivist makes the streams, as these servers have no mover. Old: a gateway's invented stream is not listed as a room. New: it cannot make a stream. Stricter.
- `tests/orders/test_limits.py`: WK38's test moved to `tests/archive/test_erased_before_a_takeover.py`, and reads a real history. That file's first test now has a ledger with the stream's `Voice`, or a deletion; it demands exactly `deleted`. With no such evidence the answer is now `damaged`, which WK38 asks for.
- `tests/life`: the proxy has the archive's token, and the gateway only a gateway's; a gateway's `remove` fails the story. The judge counts a frame as gone if no disk has it or a *sealed* fact says so. An unsealed fact that wrongly covers a frame is still caught, as "unreadable in the end".
- `tests/life/safeguards.py`: "no date alone expires a room" is taken out in `retention.expire`, since the gateway no longer expires; "only a proxy ... expires a meeting" also lends the gateway a seal. Both still fail their stories.
- `tests/planted_bugs.toml`: two bugs follow renamed lines. `tests/archive/test_buckets.py` and `tests/orders/test_verdict.py`: one new argument each.

The tester's own changes, which nobody else has read:
- `tests/archive/test_tier_races.py`: the planted bug "late frames are taken for stored" patches `_includes_all`, where the store now makes that check, in place of `_has_all`. Same seeds and same breach.
- `audit/`: half of the chairs who give orders settle no doubt. Old: no doubt about a voice stood, so none was judged. New: a client may lack a frame only if a standing doubt about the voice names its stream and time (and, for the first judge, an erasure could have taken it); the archive must keep it; and no client may get a frame of any standing doubt. The archive's own export may have an erased voice only inside such a doubt. A doubt that a person *keeps* is still judged by no audit of a room.
- `tests/planted_bugs.toml`: vouching-6, destroying-2, remarks-1 and remarks-3 follow their source. They fit; whether each is still caught was not run.

Second reading of the changes for a gateway's rights:

| Check | Verdict |
|---|---|
| `proxy/test_stranded_sound.py`, last test | Stricter. |
| `archive/test_stolen_gateway.py`, the ways | Stricter: only true frames count, in both tiers. One way was missing (a horizon beside an old extent), and destroyed all ten frames. It is added and mended. |
| The same, the duties | Weaker on purpose, since a gateway alone no longer expires a room. The rest is as strict. A retention under a real proxy was run by hand, and held. |
| `gateway/test_refused_start.py` | Stricter. It stops short of the gateway's process; that was run by hand, and the nodes erased the expired meeting. |
| `archive/test_accounts.py` | As strict. `NotFoundError` became its parent `APIError`, which is needed, since the account has no JetStream. |
| `archive/test_erased_before_a_takeover.py`, and WK38's test from `orders/test_limits.py` | Stricter: an exact answer, from a real history. |
| `life/judge.py`, `life/disks.py`, `life/test_archive_delete.py` | As strict. Frames on the disks are judged as before, and a gateway's `remove` now fails a story. |
| `life/safeguards.py` | As strict: each removal is made where that rule now is. |
| `archive/test_tier_races.py` (not changed by its author) | Its third planted bug no longer bit, since the check had moved. Refitted. |

### Phones

- tests/orders/test_restarted_host.py: the three expected failures pass. The holders now give a time base, as a gateway does. YS1's test adds the floors that a proxy writes for a confirmed stop, and demands more (three delays, up to 0.3 s before the stop). "None from after it if the date stood still" is unchanged for an unconfirmed stop; for a confirmed one, tests/phones/test_written_stops.py demands that a real sender never sends that sound, for six dates and three delays.
- tests/phones/test_outage.py, `test_one_that_drops_samples_sends_none_that_its_count_would_misdate`: it demanded that nothing from before the stall is sent, which contradicts ED3's expected failure. It now demands that every sample sent has its true number, within one block, also with a buffer held across the stall.
- tests/phones/test_backlogs.py: "the node got nothing from elsewhere" became "nothing from elsewhere is both given and not withheld" in three tests (`..._carried_out_in_an_outage...`, `test_nor_does_one_that_alone_was_out_of_reach`, GP1's expected failure), since such sound is now saved. tests/phones/test_unproved.py shows that withheld means not served. `assert_whole_and_in_time` now also demands "not withheld". Five tests in which the backlog's place is unproved demand "saved, whole and rightly dated" of the backlog, as before, and "served" only of what follows it: half of the phones; a new bridge with phones that had left; two phones far apart; one phone never comes back (renamed `..._costs_the_others_no_sound`); the others of a phone that was carried out, before echoes are learnt. That is weaker for users, since a person must keep that sound: it is the fix's price.
- tests/node/test_hostile_radio.py builds messages by keyword, since a beacon has a keyword-only field. Same demand.
- tests/protocol/test_lone_master.py: only its expected-failure mark is gone.

The tester's own changes, which nobody else has read:
- tests/bridge/test_mishaps.py, `test_but_what_it_gave_before_that_showed_is_withheld` and `test_of_two_phones_that_part_both_are_saved_and_withheld` (both new since f19b7a90): the other room's talk is now synthetic speech, where it was bursts of noise. The demands are the same. Noise alone is no longer withheld, on purpose.

Second reading of the checks that changed for phones:

| Test | Verdict |
|---|---|
| test_backlogs.py, `test_nor_does_one_that_alone_was_out_of_reach` | Eased without need. The old demand, that the node gets nothing from elsewhere, is back, and the bridge now meets it. |
| `..._carried_out_in_an_outage_gives_nothing_of_that` | "Not served" for the absent phone is as strict for listeners. The others' backlog is only "saved": weaker, and the design's price. "Served" had also been dropped for the sound before the outage, and is back. |
| `..._never_comes_back_...`, `test_half_of_the_phones_...`, `test_a_new_bridge_does_not_wait_long_...`, `test_a_room_of_two_phones_...` | Weaker for the backlog and up to 2 s on each side, which a person must keep: the design's price. "Served" is back for the sound before that. |
| GP1's former expected failure | As strict for listeners: nothing from elsewhere is served. |
| `assert_whole_and_in_time` | Stricter. |
| `test_talkers_who_take_turns_are_no_slips` | The same sound for its 20 s, and the same demand. |
| test_outage.py, `..._sends_none_that_its_count_would_misdate` | As strict: every sample sent has its true number. The old demand contradicted ED3's. |
| tests/orders/test_restarted_host.py | Stricter in its delays. "None from after it" is only renamed. For a confirmed stop that demand now rests on the bridge alone, which test_written_stops.py covers. |
| tests/bridge/test_mishaps.py, two carried out together | Stricter. |
| tests/node/test_hostile_radio.py, tests/protocol/test_lone_master.py | The same demands. |
| tests/bridge/test_shared_delay.py, 80 ms and no delay given (new) | True, but it shows little: every live frame has `date_unproved` by default, in rooms of cards too. About half of that room's frames are over 250 ms old with no `late`. |

### Resuming

| Check | Old demand | New demand | Why it is as strict |
|---|---|---|---|
| `test_failover.py`, a restart beside a stalled archive (two cases) | Recovers in 3 s, seamlessly, with no proxy | The same limits, with a proxy that speaks 0.5 s after the start | With neither, that recovery was Y10's leak. A new test keeps the old room, and asks for recovery in 5 s, no sound of the outage meanwhile, and all of it later. |
| `test_failover.py`, a power cut after a term that the archive missed | Four links and no seam, with no proxy | The same, with a proxy at the first restart | Likewise |
| `test_second_copy.py`, the status of unsaved frames; `test_split_rooms.py`, a standby in a minority with no archive | Their limits, for a gateway that had heard from neither archive nor proxy | The same limits, once it is told that nothing was erased | Likewise. Untold, it waits about 3 s at Y10's hole: the standby misses the limit by about 1 s, and the status shows no unsaved frames at 3 s. |
| `test_stitching.py`; two tests of `listen` in `client/test_takeovers.py`; one of `test_export_files.py` | No repeat, for successors with ids such as `7-b` | The same assertions, for ids that mark a checked clock | An unmarked id is T10's case, and may now repeat 0.25 s. The test that nothing is lost gained two unmarked ids. |
| XK2's expected failure | A clock that is mended within one term, with a made-up `joined` | A real `joined` under the wrong clock, then a restart; every plan too | No gateway steps its clock within a term. The new form fails with the feed of f19b7a90. |
| Six test files and `benchmarks/stubbed_audit.py` | `Cursor.resuming(query)` | `Query.parse(query)` | No assertion changed. |
| The planted bug "the gateway guesses when a client joined" | In `bookmark.py` | The same bug in `translator.py` | |

These have had no second reading.

| Check | Old demand | New demand | Why |
|---|---|---|---|
| `test_positions.py`, a late joiner (four cases without `since=`) | No hole | The same, as strict expected failures of LJ1 | They passed only by losing another client's stream. They are new since f19b7a90, which fails them too. |
| `test_positions.py`, the empty gap | A reader is sent one | A reader that ignores gaps gets the rescued stream | The gap is gone. |
| `test_failover.py`, with no proxy either | Recovers in 5 s | In 3 s, as at f19b7a90 | Stricter |
| Three files' stream ids | `-00` | `-90000` | No assertion changed. |

The second reading:

| Check | Verdict |
|---|---|
| `test_failover.py`, a restart beside a stalled archive, and a power cut | Allowed. With no proxy, their demand of no seam is Y10's leak. The case with no proxy has its old limit of 3 s again. |
| `test_second_copy.py`; `test_split_rooms.py`, a standby in a minority | Eased without need. Both are back as they were, and pass, since a gateway now waits only 1.5 s for word of erasures. |
| `test_stitching.py`, `client/test_takeovers.py`, `test_export_files.py` | As strict for new streams. Easier for stored ones, which may repeat 0.25 s: that is the price of T10's fix. |
| XK2's expected failure; `Query.parse`; the planted bug | Not checked against their old forms |

### The record

All in tests/gateway unless named.
- Expected failures that now pass, unchanged but for the mark: YS3, X21 (70 s, and a new case of 150 s), XK4, VN3. Seed 11 is back among the twenty rooms of `test_blind_rooms.py`, and its separate expected failure is gone. It passes by a shift of timing; the case itself is held by `test_a_second_look_brings_the_second_talkers_best_microphone`.
- `test_blind_rooms.py` (`speak_only_in_a_jam`) and `test_unheard_speech.py` (the first). Old: a node's level was raised in a jam, and its stream was demanded. New: a scripted second tracker hears that speech, but only if three nodes still have its sound. The demands and times are the same. Levels no longer exist.
- `test_blind_rooms.py`: deleted `..._though_a_known_talker_is_as_loud` and `..._from_the_nodes_that_hear_them_less_well`, which tested the arithmetic of levels. `..._is_as_loud_and_near`, with the real second tracker, stays.
- `test_blind_rooms.py`, a jam of 140 s. **Easier in time.** The talker's stream is demanded as soon as before. The nodes' disks must be empty 56 s later than before, since the whole jam is now looked at, where most of it was given up.
- `test_outages.py::test_audio_that_has_left_every_nodes_memory...`. **Easier in time.** It no longer shortens the spool's patience to 1.3 s, which is less than the room track's ordinary lag. The disks must be empty 20 s later, since its coordinator reboots and nodes now keep what no tracker has seen.
- `test_unheard_speech.py`, the three tests of the one microphone that was fetched when a wait ran out. Old: some microphone is in a nameless stream after 100 s, or before an exit. New: the meeting is not saved, nodes write only that time, and the talker's own best microphone is fetched once a tracker can look, over 120 s later or by the successor.
- `test_sound_before_a_time_base.py`. `..._too_long_for_that_is_fetched` demanded one microphone within 24 s; now `test_speech_all_through_a_long_outage_is_fetched` demands every second from the talker's node, and allows 0.6 times the outage more (**easier in time**; the room track has the bare microphone). `..._second_restart...` spied on which slots were sketched, and now demands the frames. `..._repeats_nothing...` spied on a private method, and now demands that no nameless frame is published.
- `test_sound_before_a_time_base.py`: one test read the private `reader.blind`, and now reads `_work.to_look_at`, which is the same set.
- `test_blind_rooms.py`, `FinderOfSpeech`: its 400 slots of sketches now repeat, since a look of over 19 s ran off their end. No demand has changed.
- `test_remarks.py`: a time that no tracker could look at raises `saving_behind`, at the same moment as it raised `frames_lost`.
- `test_unheard_time.py` no longer asserts that no `Unfetched` fact is written, since none ever is.
- `tests/node/test_plan_log.py`: its scripted leader also says what is settled.
- `tests/planted_bugs.toml`: remarks-1 and remarks-3 are refitted to the new source.

- `tests/gateway/test_torn_requests.py`. Old: it waited for a segment of any other stream, with the archive paused for 5 s. New: the room track's segments do not end that wait, and the pause is 4 s. A successor now waits for the archive, and with 5 s one drawn timeout decided whether the takeover had any frames. The demand is the same, and the test still fails with `_early_takeovers` taken out (checked).
- `benchmarks.remarks` keeps all its columns, and adds "not in the room's file", "unrecorded" and `--deaf`. It prints a line only for a remark that both the streams and the room's file lack.
- The audit is stricter: `check_privacy` also searches `room.flac`, and `audit/room_track.py` holds that against the erased talker's true turns.

- `test_power_cuts.py::test_a_date_that_was_ahead_while_nothing_was_recorded_…` (FS2). Old: the room listened from boot and nobody spoke. New: its meeting is closed first, since a room that listens now records, and its nodes' disks date that sound. Same demand; it still fails with FS2's fix taken out (checked). **The product changed:** a date that was ahead while a silent room listened can now outlast its mending, as it always did once somebody had spoken.
- `test_late_microphones.py::test_a_meeting_that_follows_a_close_within_one_outage_lacks_nothing`. Old, with no second look ever: 95% of each turn in the streams, by one microphone fetched after 100 s. That fetch is deleted. New: the room track has every frame of each turn, and the search finds 90% in `room.flac` (it finds 94% and misses pieces where the microphone changes). **Weaker for that case:** the speech is in no stream until a second look can be taken. The other case keeps its demand, and gains the new one.

The old forms of those two are back beside the new ones, as expected failures of KN16 and SP5.

The second reading:

| Check | Change | Verdict |
|---|---|---|
| `test_torn_requests.py` | The room track's segments do not end the wait, and the pause is 4 s instead of 5 | As strict. With 5 s it fails only on its premise: the stream that is stored first is then no takeover, and no link is late (run). |
| `test_blind_rooms.py`, twenty rooms | Seed 11 is back among them | Stricter |
| `speak_only_in_a_jam`, and the first of `test_unheard_speech.py` | A scripted second tracker replaces a raised level | As strict: the same demands and times |
| `test_blind_rooms.py`, two deleted tests | They tested the arithmetic of levels, which is gone | Accepted. A stranger as loud as a known talker, a restart, and no second stream for a known talker each keep a test. The first two are no longer tested together. |
| `test_blind_rooms.py`, a jam of 140 s | The disks are empty 168 s later | Easier in time, of need: the whole jam is now looked at. The stream is demanded as soon as before. |
| `test_outages.py`, audio from the disks | The product's own patience, and the disks are empty 20 s later | Easier in time, of need. Recovery and lost frames are judged as before. |
| `test_unheard_speech.py`, three tests of a wait that ran out | The talker's own microphone, later | Stricter in what is fetched, and easier in time by design |
| `test_sound_before_a_time_base.py`, a long outage | 1.2 times the outage more | Easier in time by design. It did not check the talker's node, as was first claimed; its author has added that. |
| The same file: a second restart, and repeats | Frames instead of spies | Stricter |
| The same file: `reader.blind` became `_work.to_look_at` | The same demand of the new books | As strict |
| `test_remarks.py` | `saving_behind` instead of `frames_lost`, at the same moment | As strict: the sound is no longer given up then |
| `test_unheard_time.py` | No assertion that `Unfetched` is not written | Accepted: nothing writes it |
| `tests/node/test_plan_log.py` | Its scripted leader says what is settled | As strict |
| `test_stranded_sound.py` (ST6) | It passes, and demands more | Stricter |
| `planted_bugs.toml`, a search that does not wait | Refitted to the new call | The same harm |
| Expected failures YS3, X21, XK4, VN3 | The marks are gone | Stricter. VN3 has a new expected failure for what is left. |
| `audit/privacy.py`, `record.py`, `verdict.py` | They also search `room.flac` | Stricter |

### Recordings

- `tests/offline/test_library.py::test_four_microphones_give_no_more_talkers_than_there_are`: was a strict expected failure (KN42), and must now pass. Its body is unchanged.
- `tests/proxy/test_page.py`: a fixture's `NodeHealth` has `None` for `False`, as the field changed. No demand changed.

| Check | Verdict |
|---|---|
| `offline/test_library.py`, four microphones | Stricter: only the mark of an expected failure went. |
| `proxy/test_page.py` | The same demands. |
| `offline/test_changing_rates.py` (not listed) | d9e6b396 dropped three scratch cases, which were never released. All three pass, so nothing was hidden. |

### The echoing room, and time limits

| Check | Change | Read by a second person |
|---|---|---|
| `audit/test_echoing_room.py` | One case for each of its eight seeds, each held to the 5 s that was their mean. Some run must still have no spare stream. The search of 40 more seeds for X5's expected failure is gone; X5 keeps another. | Yes: the demand of one clean run had been dropped, and is back. |
| Every test on virtual time | Its time limit counts processor time, since CI runs it at idle priority. By the clock it has five times as long. | No |
| `stored/moving.py` | The format's number is 5. | No |

## After the second whole run

The run of bceee84f failed eight tests. Two were bugs of the product: a deaf gateway vouched for births that it had not heard of, and [GF1](bugs/GF1-two-groups-events-with-no-frame-between.md).
One was a race for a port, and one a planted bug whose signature was out of date. The others changed these checks, which were read a second time but for the last two.

| Check | Change | Verdict |
|---|---|---|
| `audit/test_labels_from_inside.py` | A frame with no sound may name one node that the head has not heard | Easier, of need. Promise 1 says that such a frame is "that node's signal, or silence". |
| `test_torn_requests.py` | The pause is 5 s again, not the 4 s of the rows above. The gateway is told of no erasure, as a proxy would tell it. | As strict. It fails with `_early_takeovers` taken out. |
| `conftest.py` | A time limit on virtual time counts processor time | Easier, of need. A test that blocks, or whose work is in a child, has five times as long. |
| `field/test_site_mutes.py`, `stories/story_splits.py` | The start goes to the larger side, and must be taken | Changed of need. No test shows that the smaller side refuses a start. |
| `bridge/test_mishaps.py` | Both phones get speech | As strict as at f19b7a90, and easier than when first written |
| The audit's judges (990548d8) | Standing doubts are judged | Stricter in what is covered, and easier without need in two places. A doubt excused sound that was ordered destroyed: that is put back, with a planted case. A doubt also excuses overheard sound in a room whose chair settles all, so a `settle` that did nothing would pass: that is put back too, with a planted case. |
| `archive/test_tier_races.py` | The planted bug follows its check to `_includes_all` | As strict |
| `audit/test_echoing_room.py` | Each seed is held to the 5 s that was their mean | Stricter in what must pass. The expected failure of KN50 is gone. |
| `test_owed_sound.py`, a gateway that dies while the archive is away | A link may name a stream with no frame that was taken over at seq 0, as the reference says. There may be one such stream, and it must be the same talker's. | Easier than at f19b7a90, where every linked stream had frames |
| `test_blind_rooms.py`, a jam of 140 s | The disks are given 168 s again, as in the second reading above. c0f477d4 had cut that to 56 s, which the test does not meet. | Easier than at f19b7a90, of need |

The old demands of the jam of 140 s and of `test_told_again.py` are back beside the new ones, as expected failures of JD1 and ZL1.

## After two runs of the whole rooms had failed

These have since had [a second reading](#a-second-reading-of-e3442674-to-808d186b). [ci-lanes.md](ci-lanes.md#six-failures-that-came-and-went) has the reasons.

| Check | What changed | Its author's view |
|---|---|---|
| `stored/moving.py` | A server's own mover is stopped while the test's mover works on it | As strict. No real server has two. |
| `field/test_guide.py`, a stranger on an archive server's port | After a reset, the stranger greets the next client | As strict. It still needs a client that has read its greeting. |
| `.ci/run` | Scratch files are in memory, where a sync takes no time | No assertion or limit changes, but CI no longer meets a slow disk by chance. Tests that slow a disk or cut its power do so themselves. |

## The last of the wrong answers

| Check | Change | Read by a second person |
|---|---|---|
| `phones/test_written_stops.py`, YS4's expected failure | Replaced by `phones/test_jumped_dates.py`. It demanded that one phone send up to its stored stop after a jump of the date. That phone looks just like one that has dropped samples, which would then leak. The new tests demand it of several phones, with the real bridge, and also demand the right dates. Of one phone they demand the right dates and a hole, so they are easier for it. | [Yes](#a-second-reading-of-e3442674-to-808d186b) |
| `life/test_told_again.py`, ZL1 | The expected failure passes as it was. The case that demanded a mute in the same story is now played where no clock orders the two, and where the opening came first. | [Yes](#a-second-reading-of-e3442674-to-808d186b) |
| `field/test_stopping_a_host.py`, NS5 | It stops the host with Ctrl-C to its whole group, where it sent SIGTERM to the host alone. | [Yes](#a-second-reading-of-e3442674-to-808d186b) |

## With twins

[mirror.md](mirror.md) has the design. These have since had [a second reading](#a-second-reading-of-e3442674-to-808d186b).

| Check | What changed | Its author's view |
|---|---|---|
| `gateway/test_failover.py`, `assert_seamless` | After a twin's takeover it allows no repeated frame, where it demanded one at least | As strict for any other takeover. The same function still demands that no frame is missing, and a repeated one would be late. |
| `gateway/test_split_rooms.py`, `split`; `protocol/test_rate_control.py`, a gateway on each side | A split parts the gateways' wire too | As strict. Those stories are of two sides that cannot reach each other. `explore --splits` leaves the wire whole. |
| `gateway/test_failover.py`, frames lost with all keepers; `gateway/test_archive_faults.py`, a successor that died | Their standby has no wire | As strict. A twin has those frames and that frontier, so the loss and the doubt that they assert would not arise. |
| The explorer's client (`lab/simulator/client.py`) | It holds a stream's `end` until it has the frames that a gateway which it did not follow had published | The live API's cursor does that for every `end`. The client did so only if that gateway had lived to publish the `end` too. Seed 766 of `--twins` showed the difference. |
| `test_commands.py`, two keys that differ after a dot | Its stand-in for `serve` returns None, not 0 | As strict. 0 now means to stand by again. |

## A second reading of e3442674 to 808d186b

The reader wrote none of these. They read the diffs, and ran two old forms again. Tests that are only new were not judged.

| Check | Verdict |
|---|---|
| `assert_seamless` | Easier, of need: a twin need repeat nothing. The limit of 1 s and the demand of no gap stand. If the last takeover was a twin's, the earlier ones of that room are excused too. |
| Splits that part the wire too; the two stories with no wire | As strict. Each plays what it played before. The other stories with a standby now have a twin, so fewer of them reach the slower takeover. |
| The explorer | No promise is eased. It plays each room with a twin, and then with neither twin nor proxy. A standby that has the proxy's word and no twin now arises only by a fault. |
| The explorer's client holds an `end` back | Easier, of need. An early `end` is hidden for any stream of which it missed a frame. Only the tests of the live API's cursor now show that order. |
| The checker knows `restart`, `standby` and `proxy` | As strict. A restart counts as a kill, and a new test shows that a standby's or a proxy's fault explains no takeover. |
| `served_room.py`, `scripted_room.py`, `stubbed_audit.py`, `test_prompt_orders.py`, `test_writing_ahead.py`, `test_commands.py`, `test_fuzz.py`, three planted bugs | As strict. They follow code that has moved. |
| `stored/moving.py`; `field/test_guide.py` | As strict |
| Scratch files in memory | No demand changes, but a test that would fail only on a slow disk now passes in CI. |
| YS4 | Stricter for several phones, with a real bridge and the right dates. Easier for one phone, whose last seconds are now a hole, and no expected failure keeps that old demand. |
| ZL1 | Stricter. The expected failure passes unchanged, and the mute is demanded in two stories where it was in one. |
| NS5 | As strict, for Ctrl-C. No test now demands a whole meeting after SIGTERM. With SIGTERM in its place, the test passed once. |
| `test_guard.py`, a doubt with no loudspeakers; `test_unsure_streams.py` | The first is easier for the loudest voice, whose old demand stays as an expected failure of A7. The second changed with the design. |
| `test_owed_sound.py`, one stream with no frame; `test_blind_rooms.py`, 168 s | Both are easier than at f19b7a90, as their rows say. The first is bounded to one stream of the same talker, and the second keeps its old demand under JD1. |

These changed with [the ladder](overload.md), and had no row.

| Check | Verdict |
|---|---|
| `node/test_load_shedding.py`, a room that is starved before anyone speaks | Easier without need: it asked for all senders back, where it had asked for the partner too. It was put back in c143ad67. |
| The same file, senders go when frames are lost | Changed with the design: that step comes after 6 s, and not 12. The assertions are the same. |
| A room that relapses, now in `node/test_ladder.py` | Changed with the design. It tries again after 4, 16 and then every 64 s, where that was 5, 10, 20 and 40. |
| Late spares, now in `node/test_ladder.py` | It had lost the demand that the shortage ends within 6 s of its cause. That was put back in c143ad67. |
| `stories/story_alarms.py` | Easier by one alarm: a busy host may also raise the new `woken_late`. |

After that reading, YS4's old demand for one phone is back as an expected failure, and NS5 is played with SIGTERM again, beside Ctrl-C.

## The ladder and the filtered signals, read by their tester

This covers every test that those two designs changed or deleted, as of c143ad67. The table of the ladder above was checked, and stands.

| Check | Verdict |
|---|---|
| `node/test_load_shedding.py`, programs that fill the machine but yield | Had become easier: its room was no longer starved. It is again, with spares that are 30 ms late. |
| `node/test_ladder.py`, a room filters again within 25 s | As strict. It feeds the controller a lateness, where it fed the nodes' reports; the test of late spares feeds those. |
| The same file, late spares | As strict for the shortage's end, and it also checks the limits. Easier for its beginning, which is checked from 15 s and not from the first moment. |
| `node/test_load_shedding.py`, the partner goes, and late spares cost no head | As strict. Only the form of their input changed. |
| `devices/test_priorities.py` | Deleted with the code that it tested. |
| `node/test_routine.py` | Stricter than at e3442674. For a while it did not ask for both rough and matching filtered blocks. It now asks for over 20 of each. |
| `node/test_signal_filter.py`, a node that somebody listens to | Stricter: no filtered block is delivered, and none is fine. |
| `check/test_figures.py` | Stricter: the plot must change with the bands' notes. |
| `lab/test_day.py` | As strict. Its conditions follow the default. |

## Tests that asserted speed by accident

[stalls.md](stalls.md) says how they were found. These verdicts are their author's.

| Check | What changed | Verdict |
|---|---|---|
| Orders in tests of whole rooms: `field/powered_host.py`, `test_host_cards.py`, `test_guide.py`, `phones/browsers.py`, `stored/venue.py`, `proxy/losing_a_proxy.py`, `test_captioners.py` | A 503 that says "does not answer" or "try again" is repeated for up to 30 s, under one key (`tests/patience.py`). Any other refusal fails at once. | They no longer ask that the first try is answered. `proxy/test_prompt_stops.py` asks that of a mute and a close on virtual time, also with a stuck disk. |
| `field/site.py`, `test_site_mutes.py` | The same for each start, and for the mute through a standby. The roles are asked again if no leader answered. | The other stops are still given once, and the judge is unchanged. `proxy/test_prompt_stops.py` asks that a standby takes a mute at the first try. |
| `phones/test_restarted_host.py` | The backlog must reach to 1 s before the close was asked for, and not before its answer came. Its 4 s are waited for, and so is a talker before the outage. A doubt about a phone in another room, in none of the talker's streams, is settled by keeping, and the export has only the streams. | Easier by the time that the answer takes, and by that one kind of doubt. YS1's doubt still fails it, and the bounds on later sound are the same. |
| `field/test_stopping_a_host.py` | If a card has overrun in the meeting, another meeting is held before the host is stopped. | Easier by two frames at the close, which the documents allow to be withheld: one was, in 3 of 27 trials with stalls. The export is judged once, must be `whole`, and may lack nothing else. The gap after an overrun is a true one. |
| `devices/test_cards.py`, a short and a long stall | The recorder times its stalls. Each over 0.6 s must be reported, and none under 0.4 s. | The same counts on a quiet machine. It also has a card beneath ALSA's `plug` now. |
| `proxy/losing_a_proxy.py` | Its lab runs for 100 s in place of 45. | The steps and the assertions are the same. They had all had to fit into those 45 s. |
| The simulated card | `poll` tells of an overrun, as Linux's does. | Closer to hardware. Beneath `plug` it had hung for good. |
| `proxy/test_split_orders.py`, an unmute at a frozen proxy | Its wait of 2.1 s begins again after a stall. | As strict. The proxy counts its 2 s from the last stall too. |
| `proxy/recognisers.py` | With ticks ten times as fast, a draft lasts ten times as many. | As strict. The page on a phone had had 5 s for all its steps. Two other tests ask that a draft ends. |
| The limit on a test's time, in `.ci/run` | 1,200 s in place of 400, unless the test has its own. | It only ends a test that hangs. One on virtual time had passed 400 s of processor time on a busy host. |

## With the roll call, the native beats and two versions

| Check | Change |
|---|---|
| `gateway/test_overworked_leaders.py` | An expected failure of TW2 froze the leader three times for 0.3 s, and allowed one takeover. `test_a_deposed_leader_is_the_twin_within_two_seconds` demands a takeover for each such freeze, so both could never pass. It now stalls the loop while the beats go on, as a load does, for 0.12 to 0.9 s, and allows none. |
| `trust/test_other_versions.py` | Its newer station is two versions ahead, where it was one. Adjacent versions now work together, which `test_adjacent_versions.py` demands. |
| `gateway/test_twins.py` | Stricter: TW1's expected failure must pass, and seeds 1080 and 1107 are played. |

## With the learned choice

[The learned choice](spent-streams.md) replaced doubts, rests and purity. These rows are its developer's.

| Check | What changed, and what replaces it |
|---|---|
| `dsp/test_guard.py`, 29 tests of rests, doubts and purity | Deleted with their rules. `dsp/test_choice.py` asks the same of the one rule: no silence at a high risk, a loud voice kept out, a new head, a frame that was not judged. `node/test_guessing_head.py` asks it of a real head with the shipped nets. **Easier:** the old tests forbade silence at a risk of 6% for a new head, and of 20% at any level. Now 6% is pinned only at four times the person's level, and the bound at any level is 50%. |
| Three expected failures among those, of A7 and P61 | Deleted, since they named a doubt. A7 keeps its own in `audit/test_changed_seats.py`, and P61 in `dsp/test_talkers.py`. |
| The same file, a risk that is not taken | **Easier:** three in a hundred, where it was two. The price of a filtered frame's risk changed. |
| The same file, a loud rest's fragile ends | Such a frame is now degraded, and must have no fragile end. One that may be the talker's must still have both. |
| `node/test_head.py`, four tests of doubted streams | Deleted. `node/test_guessing_head.py` gives the head a coordinator's real guesses instead. **Easier** for a waiting stream: while another speaks it need not be silent, only marked and behind the gate. `dsp/test_choice.py` bounds how long. A stream no longer leaves its filter when a plan that moves it is announced, but when the guesses say so. |
| `node/test_unsure_streams.py` | Now `node/test_spent_streams.py`. The coordinator's three tests are as they were. The head's are of the ledger, and a waiting stream is added. |
| `dsp/test_talkers.py`, the tests of doubts | They read the guesses, at the odds that raised a doubt. |
| `node/test_clear.py`, `node/test_under_loudspeakers.py`, `node/test_coordinator.py`, `dsp/test_separator.py`, `dsp/test_loudspeakers.py` | Only their inputs' form changed. The test under loudspeakers now shows only that the guard is told who is amplified; no unit test shows that the nets heed it. |
| `gateway/test_lease.py`, a frame's wait for the lease | The measure was wrong. With seed 4 a frame waited 40 ms for the lease, became overdue, and was chosen again when its fallback came 0.56 s later. All of that was counted. Now only the time in which a frame is chosen counts. The limit and the seeds stay. |
| `gateway/test_owed_sound.py`, O221's expected failure | Its outage is 540 s. At 450 s the fetch takes about the 25 s allowed, and passed by luck. |
| `audit/test_echoing_room.py`, seed 8 | **Easier: the system was not mended.** It has a spare stream for 9.3 s, and is now a strict expected failure of [X5](bugs/X5-too-many-streams-in-an-echoing-room.md), with the same limit. Seed 9 is added, so that eight seeds must still pass. |
| `planted_bugs.toml` | The bugs that were planted in the old rules are now planted in the choice. |

## A second reading of the last three

Somebody who wrote none of them read every change from 62e13582 to c53c404b to an existing test, to the planted bugs and to `.ci`. Tests that only follow a moved name are left out.

| Check | Verdict |
|---|---|
| Orders that are repeated, in tests of whole rooms | **Easier, of need.** A start or a mute that is refused once and then taken now passes. `proxy/test_prompt_stops.py` holds the first try of a stop, with a limit on virtual time. It has no such test of a start. |
| `field/test_site_mutes.py`, a mute through the standby | **Easier, of need:** a repeated mute may come after the takeover, and so need no standby. `proxy/test_prompt_stops.py` now asks for the first try while the leader is silent. |
| `phones/test_restarted_host.py` | It had gone by the product's own date of the close, and now goes by the time of asking. **Easier, of need,** by the answer's delay, by the wait for its 4 s, and by a doubt about another room that spares the first talker. |
| `field/test_stopping_a_host.py` | **Easier, of need:** two frames at the close may be withheld, as the documents allow. A lost one still fails it. A fault that only sometimes made a card slip would go unnoticed here. |
| `devices/test_cards.py`, `proxy/test_split_orders.py`, `proxy/recognisers.py`, `proxy/losing_a_proxy.py`'s length, `life/clients.py` | As strict. The last has lost a timeout that the client now sets itself. |
| `.ci/run` | The same tests run, in turn. Its longer limit judges no promise. |
| `gateway/test_overworked_leaders.py` | Changed with the design. It allows no takeover where it allowed one, but its leader now beats through each stall. A whole process that keeps freezing for 0.3 s is still replaced each time. No test has a real `Wire` stop beating for a loop that hangs. |
| `gateway/test_twins.py`, `test_twin_wire.py`, `test_attribution.py`, `orders/test_gone_stays_gone.py` | Stricter. Three expected failures must now pass. |
| `trust/test_other_versions.py` | Changed with the design. A real node of f19b7a90 was still named, and confirmed no mute. |
| `gateway/test_lease.py` | The limit and the seeds stay, but it was changed after a failure, and is **easier** in one way: a short wait for the lease that makes a frame overdue, and so far later, counts as short. |
| `gateway/test_owed_sound.py`, O221 | No passing case changed. An outage of 450 s with 25 s to close is now asked neither to pass nor to fail. |
| `lab/test_fuzz.py`, the epoch rule | As strict. It tries the same hundred seeds, in another order. |
| `node/test_roles.py` | It was easier without need, since only 3 of 122 frames were degraded. It is back as it was. |
| `audit/test_echoing_room.py`, seed 8 | **Easier.** It passed at 62e13582 and now fails, so a seed was changed and the system was not. The failure stays in sight as a strict expected one. |
| The guard's deleted tests | Changed with the design, and **easier.** They forbade silence at a risk of 6% for a new head and 20% for any, and the one bound at every level is now 50%. Nothing now asks that the shipped net keeps out an amplified voice: `node/test_under_loudspeakers.py` only sees the mark reach it. |
| `dsp/test_guard.py`, what is left | As strict on fades, ends and substitutes. But its choices are `SoloGuard`'s, which has the prices and not the net. |
| `dsp/test_talkers.py`, `node/test_spent_streams.py` | Changed with the design. They ask what the heads are told, and no longer what that opens. |
| The guard's planted bugs | The nine in the choice, the judge and the emitter were planted again, and all were caught. So were four of five new ones. The fifth took away the end of a stream that other sound nears, and a new test now catches that. |

## History and the archive, compared while both still grew

At 91ec33bc a whole run failed in `field/test_site_splits.py`, with 28 frames that were archived and not in history. The gateway had nothing unsaved after the close, so the test read history.
But the gateway had yet to search the outage for speech. It began to publish what it found 17 s after the close, between the reading of history and that of the archive. The failed run's disks were opened again, and had those streams to their ends.

| Check | What changed | A second reader |
|---|---|---|
| Both tests of `field/test_site_splits.py` | They read once the meeting is no longer `saving`. That took 26 s after the close in one loaded run. The story's limit of 360 s stands, so a meeting that is never saved now fails them. | Agreed on the cause. The first form also let the tests of mutes wait, which would have hidden a late erasure, and it gave up silently. Both were changed as they asked. |

Two things were seen and not traced. The room's status showed no trouble during the 12 s before that search published, though the meeting was `saving`.
And in that loaded run, the story of a standby that missed a close lost 76 frames from the 3 s before the close. Its leader and all nodes lose their power 5 s after the close. That test judges only mutes and crashes.

## Two more failures on a busy host

At e1097ae3 the whole rooms took 661 s, where they had taken 445 and 478, and two of them failed. A second reader judged the first form of each change, which was then narrowed as they asked.

| Check | The failure | What changed | Verdict |
|---|---|---|---|
| `field/test_power_and_full_disks.py`, deleting on a full disk | Every repeat of the deletion was told that there is no such meeting. The first answer was not logged. It was probably a 503 that stood. | That answer ends the wait, but only after one that said that the deletion may stand. The meeting must be there before, and unlisted after. | **Easier:** on that path nothing shows that the sweep ended while the disk was full. |
| `phones/test_restarted_host.py` | The last 1.8 s of the backlog were withheld, as made with a phone that may have been in another room. So there was no export. | Such a doubt within the backlog is settled, and its frames do not count toward the 4 s that must be served. | **Easier:** that doubt had failed the test. It was needless, and its cause was not traced. The failed run's disks pass, with 89 frames. The reader also asked for a check of no doubt with cores to spare, which was not added. |

## The debts of 0.5, paid

Somebody who had made none of those changes put the old demands back, in tests that read no real clock. The new forms have had no second reader.

| What had got easier | Now |
|---|---|
| Nothing asked that the shipped net keeps out an amplified voice | `node/test_under_loudspeakers.py` plays a presenter and a questioner to a real head. The stream must have 80% of the question's energy and under 1% of the answer's, also under a head that never heard the question. It has 99.7% and none, with each of the three kernels. |
| The guard's bound on silence | `dsp/test_choice.py` has the old bounds again. 20% holds for a voice up to 12 dB over the person's, and 6% for a new head of an old stream. **They fail** 20 dB over, and in a stream that has said nothing: four expected failures of A7. |
| No test that a start is taken at the first try | `proxy/test_prompt_stops.py` asks it of a first opening, a later one and an unmute. The limit is 0.1 s, and 1.5 s with a stuck disk. That was first guessed at 1 s, as for a stop; a start takes three exchanges of 0.4 s. |
| `gateway/test_lease.py` | The old measure is back for the three faults and for seed 8, which pass. **Seed 4 fails by it,** with 0.56 s, and is an expected failure of C7. That seed also keeps its test by the newer measure. It is the only one of seeds 4 to 33 that fails, so the expected failure goes on to rooms whose lease is made to lapse, of which 3 in 10 do. |
| `gateway/test_blind_rooms.py` | A stranger as loud as a known talker is played with a restart again, and a known talker whom all nodes hear gets no second stream. Both use the real tracker. The jam of 140 s already had its old demand, under JD1. |
| `orders/test_limits.py` | WK38's first form is back, in `archive/test_erased_before_a_takeover.py`. Both cases pass, though one had been an expected failure. |
| `node/test_starvation.py`, now in `node/test_ladder.py` | A room with late spares must be starved from the first moment again. The longer rests between tries stay, as the ladder's design. |
| CV5 was met only by one seed | `proxy/test_stranded_sound.py` scripts it, and serves the sound with the fix taken out. It has a planted bug. |

**Seen on the way.** The mark of loudspeakers does not make the net stricter. With no guesses from the coordinator, a stream that had yet to hear its person let in 54 to 93% of the presenter's energy with the mark, and 28 to 67% without it, in nine toy rooms.
With the guesses it let in none. So the test shows that the voice stays out, and not that the mark is the reason. All three cases fail if the head ignores the guesses, and none if the net is told of no rival.

[The ten checks](#ten-checks-that-had-got-easier-since-7da82d50) were looked up again, by reading.

| Check | Is it back? |
|---|---|
| `test_union.py`, `test_leaders.py`, `test_enrolment.py` | Yes, as expected failures of KN45, T11 and N161 |
| `test_catch_up.py`; seed 11 of the blind rooms | Yes, and they must pass |
| `test_guard.py`, in doubt | It had gone again, with the hand rules. `dsp/test_choice.py` now asks that both levels are muted at once at that risk, and they are. The net gives the risk, so there is no doubt to set. |
| The explorer's closing | Yes, 25 s. The outage that must fail it is now 540 s, and nothing is asked of 450 s. |
| `audit/chair.py`, `lab/check/truth.py`, `@blindly` | In part, as their rows say. Nothing more was done. |

## Chance failures, before the release of 0.5

The reader wrote none of these changes, and judged them by reading unless a row says otherwise.

| Check | Verdict |
|---|---|
| `phones/test_backlogs.py` sets when its phones were last heard | As strict. That had been the machine's uptime. |
| `field/judge.py`, a mute counts from when the proxy could read it | **Easier, of need,** by the time that two pings take behind the order, if that is over 0.1 s. A proxy that blocked its own loop before it dated the mute would be excused too. |
| `gateway/test_live_api.py` connects its listener before the malformed requests | As strict for what it judges. It no longer asks that a first handshake beats 200 strangers, which was a race. |
| `lab/test_real_run.py`, a process that ends while the paused one is sought | As strict |
| `field/powered_host.py` asks again for an export that got 503 | **Easier:** any 503 is repeated, for up to 90 s. The export is judged as before. No failure had shown the need. |
| `archive/tiered.py` gives every running server every segment; helpers wait for each login | Another workload, and no assertion changed. These tests no longer meet a late or lagging server by chance. `test_late_logins.py` scripts a late one. |
| `archive/servers.py` and `stored/venue.py` wait until a killed server's child has gone | As strict. After 10 s they go on, so one that outlives its parent is still met. |
| `stored/test_erased_text.py` and `archive/test_stolen_gateway.py` use an archivist that waits for every server | As strict: they then look into each server. A real archivist may leave a late one to the gateway. |
| `patience.py`, `field/test_guide.py`, `field/test_stopping_a_host.py`, `micmesh devices` in `phones/` | **Easier in time:** plain requests repeat any 503 for 30 s, and "is silent" is repeated too. A revoked link that gets a 200 still fails at once, and the export is still judged once. The guide's export has its whole limit, where it had 10 s. |
| `phones/test_page.py`, the second channel | As strict. It waits for the tone, where it looked in the first 50 pieces. |
| `field/hosts.py`, `part_of`; a process that is gone before it is killed | As strict |
| `field/hosts.py` holds a host's network until its port is on the switch | Stricter: the probe can no longer fail by chance, and so skip tests. |
| `proxy/test_lines_on_pages.py` stops the page's clock before it loads | As strict |
| `client/test_recognisers.py` gives the model hub 30 s | No assertion changed. A hub that is slower now makes it skip, which `.ci/skips.txt` allows. |
| `field/site.py` reads history on for up to 60 s, until it has what the archive had | **Easier in time,** of need: a hole may hold frames back for that minute. The tests of mutes do not wait, and now judge more of history. |
| `field/test_site_mutes.py` heals and cuts in one step | As strict. No packet can now cross in between, which is the story's premise. |
| `field/test_power_and_full_disks.py`, deleting on a full disk | Stricter in that the deletion must end with a 200 under its own key, and only a 503 or no answer is repeated. **Easier** in two ways. That 200 is asked only once the disk has room, and the old meeting must be saved before the next opens. So the test no longer meets a meeting that is still saving when the disk fills. |
| `field/powered_host.py` gives an export 600 s, where it had 90 | Easier in time. No document promises that time. |
| `proxy/test_gaps.py` dates its gap from the close | As strict. It had drifted out of the meeting on a slow machine. |
| Tests stop, copy and restore a proxy only between its ledger's writes | As strict. A real process waits for that write too. A backup that is torn by a write is no longer met by chance. |
| `archive/test_real_servers.py`, `test_real_stores.py`, `test_supervisor.py` and `test_accounts.py` wait for each login | No assertion changed. |
| Scans and copies of a live server's folder begin again if a file vanishes | As strict. The whole folder is read anew. |
| `test_host_stop.py` | Stricter: a proxy that never answers is a second case. The host waits at most 30 s, as before. |

The same reader looked for harm in the fixes of [PR1](bugs/PR1-a-stall-moved-an-erasure-back.md), [CI4](bugs/CI4-a-late-login-looked-like-a-silent-server.md), [CI5](bugs/CI5-a-deletion-passed-over-a-server-that-came-back.md) and [PH5](bugs/PH5-a-syllable-put-a-backlogs-end-in-doubt.md), and found no loss, leak or hang.
PR1's subtraction was also in the ceiling of a meeting's start, and that is mended. It remains in two places that write no fact: `gateway/listening.py` and `gateway/record/reconciler.py`.

The fixes of [PR3](bugs/PR3-a-new-twin-took-saved-as-had.md) and [PR6](bugs/PR6-a-new-twin-passed-over-plans.md) were read only after they had gone in, and not run. PR3's expected failure must now pass, unchanged.
No loss or leak was found. Both err towards sending an event again, or asking the archive, for a client that resumes at a new twin.

## The fifteen that were easier than at f19b7a90

A review of ec6774fb listed these. The verdicts are those of whoever put them back. "Held" means that the old demand is a strict expected failure: the check is as strict, and the system is not as good.

| | What had got easier | What it is now | As strict as at f19b7a90? |
|---|---|---|---|
| 1 | The guard's bounds on silence | They came back with the gateway's count of each stream's sound. In `dsp/test_choice.py` the four expected failures must now pass: no silence at a risk of 20% at any level, nor at 6% under a new head. The 3% is 2% again. This row is by reading. | Yes for those bounds. The deleted tests of rests, doubts and purity are **not** back, and were not compared one by one with those of the new rule. |
| 2 | Five tests that had passed became expected failures | The echoing room must pass again, with each of nine seeds under the 5 s that was the mean of eight. The other four are unchanged: the lease's seed 4 (C7), JD1, KN16 and SP5's late microphone. | Stricter for the echoing room. The other four are held. |
| 3 | `test_lease.py`'s measure; O221 asks nothing of 450 s | Unchanged. The old measure is asked of the three faults and of seed 8, and of seed 4 in C7's expected failure. At f19b7a90 the explorer waited beyond its 25 s for as long as frames came, so 450 s never had to close in 25 s. Now 340 s must, and 450 s has 450 s. | Yes for O221. Seed 4 is held. |
| 4 | A standing doubt excuses lacking and kept frames | It excuses only frames of its own streams and time, which the archive has, and which are from before the erasure. The strict judge had asked for no erasure at all. | **Not quite.** At f19b7a90 every chair settled its doubts, so none excused anything. That is so in half of the chaired rooms. The others play what was not played then. |
| 5 | A doubt of over eight streams excused all; doubts excused holes at joins and a missing `saved` | A meeting lists each doubt's `streams`, and the judges read those. A hole is excused only by a frame that the archive has there. No `saved` may be passed over before the erasure was sent. Nothing is excused that the steady client was overdue for by then: a frame after 10 s with no fault, a `saved` after 30 s. Ten planted breaches in `test_planted_doubts.py` and `test_planted_strictly.py` passed the judges of ec6774fb, and are now named. | Yes, but for what row 4 says |
| 6 | No story played the proxy's line | Every story with a standby does. Both ends are the shipped code with aiohttp's WebSocket, on a cable in memory that is cut and reset with the story's faults (`life/lines.py`). The gateway's plain answer is the real one too, where it was a stand-in. `life/test_lines.py` shows that a takeover arrives unasked, and that a cut line is made anew. | Stricter. Four stories keep the plain requests, with gateways that take no line. |
| 7 | A standby's fault counts towards excusing unsaved frames | It counts once, however often the standby is struck, so it excuses nothing unless the leader is out too. Two faults of the standby alone had excused all saving. | Yes. Both gateways had to be out then too. |
| 8 | A mute counts from the proxy's own pong | The real judge is unchanged. `life/test_first_tries.py` asks on virtual time for the old 0.1 s from the sending, with a slow disk and with no archive or gateway. It also fails if the proxy sleeps, syncs or writes its ledger on its loop. Planted: a mute that is dated when it is handled, a sleep, and a write on the loop. | Yes for waits and for those stalls. **No** for a loop that is busy computing, or held up by the access log, which those stories stub. |
| 9 | 503s are repeated; exports get 600 s, history 60 s | The real tests are unchanged. The same file asks for each request of a meeting, and for a token's issue and revocation, at the first try, in 0.2 s (a deletion in 3 s, a revocation in 3.2), also with two proxies and 4 s after a power cut. An export's frames must be read in 1 s, also from full disks. After a split, history must have all of the archive at its first reading. Planted: a first 503 of an unmute and of an export, a slow export, and slow history. | Yes for those requests. **No** for guests' links, phones and the status, for the time that encoding takes, and for history behind a hole, which those stories' gateway does not make (KN21 holds that). |
| 10 | The deletion on a full disk accepts NS2 | `life/test_restarts_and_full_disks.py` scripts it. The deletion must end within a minute while the disks stay full. That passes, and is an expected failure of NS2 after a backlog. | Held. The real test is newer than f19b7a90. |
| 11 | Stopped and restarted hosts; phones' backlogs | The five stories of backlogs demand "served" again, as expected failures of ED2, beside "saved", which must pass. On virtual time, a close within a sentence and then a power cut may withhold no frame and raise no doubt. Planted: a close that is dated 0.4 s early. | The backlogs are held. The hosts' tests are newer than f19b7a90, and **keep their excuses** for a slip and for a phone's doubt. |
| 12 | Blind rooms, outages, unheard speech, the ladder | The old times of the outage that comes from the disks, and of the long outage, are back as expected failures of JD1, as the jam's was. The times of three tests of unheard speech are back as expected failures of HS5, in one shorter form. The two deleted tests were back already. | Held for those. **No** for the ladder, which rests for up to 64 s by design, where it was 40. |
| 13 | One more case excused, or reversed, in seven checks | `assert_seamless` lets only a twin's own takeover repeat nothing, where the last takeover had decided for all. The explorer's client holds an `end` back only while it lacks a frame that another gateway published. The other five are unchanged. | Yes for `assert_seamless`, outside twins. Yes for the alarms: `woken_late` is a part of what `processors_short` said. **No** for the rest. The client is still easier by that case. A silent frame may name a node that was not heard, and one link may name a stream with no frame, as the documents say. The old demands of stitching and of YO2 contradict those of T10 and HO5 for the same input. |
| 14 | CI's limit of 1,200 s; processor time; scratch in memory | Unchanged. Those limits only end a test that hangs, and the old ones failed by chance. The promised times are asked in rows 8 to 10. A slow sync is scripted there and in `proxy/test_prompt_stops.py`. | **No.** A test that took three times as long would pass, and CI meets no slow disk by chance. |
| 15 | `audit/chair.py`, `truth.py`, `@blindly` | Unchanged. `truth.py` and the 49 uses of `@blindly` are as at f19b7a90, and the chair is row 4's. | Yes. They are still easier than at 7da82d50, as [their rows](#ten-checks-that-had-got-easier-since-7da82d50) say. |

The first judge's new rules were tried on seven chaired rooms of `benchmarks.stubbed_audit`, four of which ended with a standing doubt. It counted the same breaches as that of ec6774fb in each. Three of those four had frames that the archive's reading lacked, by both judges, which was not traced.
The strict judge's new rules have met only planted records.
`tests/gateway/test_starved_second_look.py` allowed one seeded room 10% of late frames. Six rooms have from 85 to 138 of 1,247 at ec6774fb, and from 98 to 137 with the purse, against a limit of 124. The share is now taken over four rooms, with the same limit.
Its other demands are as they were, and those on saving are now made of all four. The added rooms showed [KD4](bugs/KD4-a-starved-room-is-slow-to-find-the-next-talker.md).

**A second reader,** who wrote none of this, read all that has changed since ec6774fb in `audit`, `lab/check`, `lab/fuzz` and `tests/life`. No judge there is easier in effect.
The ten planted breaches do pass the judges of ec6774fb, and are now named. Rows 4 to 9 and 13 match the code. Of rows 1 and 10 to 12, the reader saw only the new cases and expected failures, and rows 3, 14 and 15 were not compared with f19b7a90. The exceptions:

| | Verdict |
|---|---|
| Row 2 | **No longer true.** Since the purse, the echoing room's seeds 2 and 9 are expected failures of X5, where ec6774fb had only seed 8. That is held, and not stricter. |
| Row 5 | Wider in one way: a doubt about any linked stream may excuse a hole, where it had to name a stream beside the hole. The archive must now have that frame, so it is stricter on the whole. |
| `test_starved_second_look.py` | **Easier** for the first room, which may now be over 10% late if the mean of four is not. The added rooms need not have all their frames. |
| The frames that the archive's reading lacked | [Traced](breaking-the-testers-fixes.md#the-stubbed-audits-lacking-frames): none was lost by a fault. The reader changed `benchmarks.stubbed_audit` to read sound in doubt too, as the real audit does. Nobody else has read that change. |

## With the purse

A tester of [the purse](breaking-the-purse.md) compared the checks of 06df9a66 with those of ec6774fb.

| Check | Verdict |
|---|---|
| `dsp/test_choice.py`: four expected failures must pass, the `age` cases are gone, and no history makes a stream take a risk of over 2.5% | Stricter. The test that an impure stream takes more risk demanded DB3 itself. |
| A loud voice is muted at a risk of 2%, where it was 3% | **Easier, of need:** silence at 3% contradicts that bound. 2.6% must be covered, so the limit is held from both sides. |
| A stream that has said little lets in less; it is spent within 30 frames, and before other sound outweighs its own | As strict in `dsp/test_purse.py`, at chances of up to 0.3. |
| It is also spent at a chance of 0.7, or while its person may be speaking | **These had no successor,** and the system no longer does it. They are back, with the same numbers, as expected failures of DB1 in `dsp/test_purse.py`. |
| A stream that had to let in more than its own is mixed | **Easier.** Nothing calls a stream mixed now, so nothing stops a link to one that uncounted sound has filled. |
| The two tests of a new head, and `dsp/test_taken_over_streams.py` | Justified. A head no longer ends a stream that does not wait, and no level is guessed. `gateway/test_purses.py` asks the like of a successor. |
| `node/test_spent_streams.py`: a head no longer asks to end a stream that a voice would fill | **Easier in one way.** The gateway's tests that replace it have stub heads. None shows that a real head's `turn_percent` shuts a purse. Real rooms did show it. |
| The same file's test of the coordinator | Stricter by two cases |
| `gateway/test_lease.py`, `benchmarks/waiting.py` | As strict. Only a signature changed. |
| The strict judge's `plain_gap`, the fuzzer's `_check_holes` | Unchanged. `plain_gap` is right as it is: it passes a rest, and it found [PU2](bugs/PU2-a-spent-talker-has-no-stream-in-a-jam.md). The fuzzer's stubs shut no purse, so it tries none of this. |

## A second reading of the tests of access and of the last words

Each was compared with ec6774fb by a tester who wrote none of them.

| Check | Verdict |
|---|---|
| `client/test_promised_manners.py` awaits the access log's thread before it rotates or reads the log | As strict for rotation. It no longer shows that a line is written when the call returns, which [LT1](bugs/LT1-a-mute-waited-for-the-disk.md) gave up. |
| The stand-ins of `life/machines.py` and `life/clients.py` | As strict. Their senders never hang up, so no story meets a stop that was given up. |
| `proxy/test_readings.py` and `test_lines.py` use a meeting with their streams' label; `test_lone_captioner.py` passes one argument less | As strict. Without that label the board would hold back every line, and a check that words are absent would judge nothing. |
| `gateway/test_room_track.py` and `field/test_stopping_a_host.py` ask for the room track | As strict. The other exports of the streams alone, in the tests and the audit, never read that file. |
| `proxy/test_crossing_transcripts.py`, the sentence that the close cuts | **Easier, of need,** and the old form fails. Its draft reached past the close, and a phone now loses all of such a draft, where it had kept it. The new form does not cover that, and cuts the wait for a final line from 10 s to 2. On real processes a close in mid-sentence left a final line in 8 of 8, also with the gateway 0.6 s late. |

## A second reading of the tests of twins and of stops

Each was compared with ec6774fb by a tester who wrote none of them.

| Check | Verdict |
|---|---|
| `gateway/test_split_rooms.py`, two gateways that no node hears, of which the leader is heard again | Changed with the design, and as strict. It allows no takeover and no repeat, where it demanded one and allowed a second. The limits on recovery and holes stay. |
| `test_host_stop.py`, a server that never answers | As strict. The old form demanded ND5, and the new one still shows that the wait ends. Nothing asks that a host whose proxy never answered does not wait. |
| The simulator's gateway pings for its proof | Stricter for a twin's cable, which can now lose a ping. It had got **easier** for three tests with no proxy, whose pings were answered. They no longer are, and the tests pass. |
| A long stall of both gateways; the last words in a jam | Stricter. Two expected failures must now pass, unchanged. |
| `phones/test_host.py` also looks at the room's page | It had got **easier:** the browser that read the captions had signed in as staff first. They are read by a new browser again, and it passes. |

## What an erasure names, and the archive against the ledger

The reader wrote none of these changes, and compared each with ec6774fb.

| Check | Verdict |
|---|---|
| `archive/test_archivist.py`: `verify` of a room whose sound has expired gives 0, where it gave 2 | As strict. The 2 was [OT6](bugs/OT6-the-status-of-verify.md). The line before still asks that no sound is left. On real servers, a room that they do not have still gives 2. |
| `life/safeguards.py`, `life/test_forged_facts.py`, `benchmarks/stubbed_audit.py`: the new form of `Room.erase` | As strict. Each names the streams that it named. |
| `archive/test_absent_sound.py`, `archive/test_wrong_clocks.py`: the new form of `find_speech` | As strict. Both search as an order does, which is the old search, remarks included. |
| `proxy/test_meetings.py`: its stand-in for the search takes any arguments | As strict. It never read them. |
| `planted_bugs.toml`: four bugs follow their code, and two are new | Each does the same harm, and all six are now caught. One of the new ones passed the tests of crossing verdicts, so [a test was added](breaking-the-erasures.md). |
| `audit/PROMISES.md`: a run's copy has orders | Stricter. It drops an excuse for `track_not_whole`, whose code is unchanged. |
| `proxy/test_named_streams.py`, which was not listed | Stricter: it also asks for one doubt. |

## A second reading of the tests of the quorum and of the new draws

Each was compared with ec6774fb by a tester who wrote none of them. The counts at ec6774fb are that tester's own.

| Check | Verdict |
|---|---|
| `proxy/test_destroying.py` gives the leader's word by a stand-in | As strict, together with `gateway/test_unsaved.py`, which asks a real leader for that word. |
| Five files' stand-ins say `unsaved=None` | As strict for erasures, which do not read that field. **Easier** for `saving`: they now play only a gateway of 0.5.0. No test told a real leader that a later meeting was saved, which hid [ND8](bugs/ND8-a-later-meeting-ended-the-wait.md). `gateway/test_later_meetings.py` does. |
| `gateway/outages.py` asks for 85% in `room.flac`, and waits 55 s | New since ec6774fb, and **easier** than its first form. A hole of 0.4 s in a turn of 3 s passes. ND2's holes do not. |
| `gateway/test_outages.py` makes its own holes; `test_room_track.py` plays four seeds | Stricter, by more cases. No assertion changed. |
| `protocol/test_timekeeper.py` at a loss of 25% | **Easier,** and no expected failure holds it: a node may step before the first sound. None may later, and all must be locked by then, which is new. At ec6774fb 1 room of 20 stepped so too. |
| The same file's halt, seed 21 | Held, as U50. Forty seeds must still pass. |
| `gateway/test_saving.py` waits for its precondition | As strict. If that never came, the test would hang until CI's limit. |
| `audit/test_echoing_room.py`, seed 8 | Stricter |
| `gateway/test_owed_sound.py` gives the spools 10 s more | **Easier,** and held as JD1 only for a killed gateway. At ec6774fb seeds 2 and 3 fail the old demand too, and seed 1 passes. |
| `node/test_starvation.py`, no spool in a stall | Held, as KD3. Two seeds must still pass. At ec6774fb a node writes in 2 of the seeds from 3 to 12. |
| `gateway/test_starved_second_look.py` takes the late share over four rooms | **Easier** for any one room, which may now pass 10%, and no expected failure holds that. Stricter on saving. That the talker has all its frames is asked of the first room, as before. |

## After the gateway's earlier looks
- `test_links.py`, the second talker after a reboot: its set-up demands that the two are found over 2 s apart, which held by the luck of its seed (1.8 to 2.6 s in five seeds at 8fe20517). The second now begins at 16.0 s, not 15.5. No assertion changed.
- `test_found_by_the_promise_check.py`: PR5's expected failure resumes 0.2 s after the takeover. The case that resumes at once now passes, and stays.
- `test_slow_keepers.py` has two more seeds ([SK1](bugs/SK1-slow-disks-could-stop-saving-for-good.md)), and its mock says that the air is not full.
## A second reading of the tests of twins, and of the head's kernels

A tester who wrote none of them compared each with 8fe20517.

| Check | Verdict |
|---|---|
| The expected failures of TV2, TV3 and TV4, now in `gateway/test_who_leads.py` | As strict: the same stalls, waits and demands. TV4's passes on any takeover, as it did. A new test beside it asks for just one, within 2 s. |
| KU13's, likewise | Stricter: exactly one takeover, and no other in 8 s more. |
| QC4's lost its mark | As strict, but it plays only four blips. A cable that keeps losing packets still moves the room, and **no expected failure holds that part.** |
| SD4's, now in `gateway/test_twin_cost.py` | Stricter: the same ratio, and at most 15 steps a second. |
| TN9's has four readers, which resume after 0 to 0.2 s | Stricter. The old reader is among them, and a stale `saved` at any of them fails. |
| `gateway/test_overworked_leaders.py` | Unchanged, but it **proves less than its name says.** It plays only a leader's first 10 s, and virtual time has no oversleeping, so the rule of late frames cannot fire in it. The promise was narrowed to a leader whose frames are on time. `test_late_leaders.py` plays the longer overloads. |
| `audit/test_what_a_node_can_know.py` allows `cmath` | As strict. It is arithmetic, as `math` is. |
| The same file allows `mmap` in `dsp/native/__init__.py` | **Easier** by that one file. Its only call maps private memory with no file, so no node learns anything by it. Nothing checks that a later call there maps no file. But all of `dsp` may already import `pathlib`. |
| `node/test_spent_streams.py` sets a price of -1, where it replaced `are_spent` | Stricter. Every stream is still spent, and the real kernel now says so. |
| `dsp/test_choice.py` runs on the kernel and on its twin | Stricter, by twice the cases. |
| `dsp/test_kernels.py` also calls `fits`; `test_guard.py` and `test_guard_kernels.py` gained tests | Stricter. No limit changed. |
| The audit's `order_takeover` | Only its words changed, by this reader: it names a host that stalls the leader as a possible cause. It excuses no more than it did. |

## A second reading of the late marks, the looks and the cover of stalls

The reader wrote none of these. [breaking-the-cover.md](breaking-the-cover.md) has what else it tried.

| Check | Verdict |
|---|---|
| `order_unmarked` and `order_emitted_at`, whose recorder now marks frames itself | **Easier** for the servers: they judge what a Python reader gets. The audit's plain readers are not part of CI. The next two rows make up for it. |
| `gateway/test_live_api.py` turns the client's mark off | As strict. A gateway that was made to mark only at 500 ms failed it. |
| The proxy's mark | Only its marker was tested, and not that the copier calls it. `proxy/test_lateness.py` now reads a running proxy with a plain client, and failed when that call was taken out. |
| `gateway/test_remarks.py` drops KN18's case at 11.5 s | One case fewer. It passes by luck, so neither outcome can be demanded. The case at 11.8 s still holds the bug. |
| SD2's test moved to `gateway/test_looks.py`; `test_punctuality.py` passes an age | Stricter, as it must now pass; as strict, as the age is the old default. |
| `node/test_jitter_buffer.py` and `test_pair.py` have new optional arguments | As strict for the old cases. The new case of members who stall together was **eased** from 30 to 25 ms when the wait was shortened. No release had it. |
| `audit/test_echoing_room.py`, seed 9 | Stricter |

The reader also changed one, which nobody else has read. KD4's expected failure asks only for a frame of the first 10 s, in 98 rooms. It asked for 98% of the next 80 s in one stream, in 28. The two other tests of that file still ask that of one room each.
## A second reading of the tests of the air's meter and of resting streams

By a tester who wrote none of them.

| Check | Verdict |
|---|---|
| `node/test_pair.py`: a recoded fallback is `overheard`, where it was not | As strict, together with the new test in `node/test_keeper.py`, in which a keeper makes the same bytes. That plays only two long signals, and not a filtered one. A keeper goes by the hash, so a mismatch costs only a repeat. |
| `node/test_spent_streams.py` spends every stream by `Prices(end=-1)` | As strict. No burden is under 0, and the real comparison now runs. |
| `dsp/test_choice.py` and `dsp/test_guard.py` run on the kernel and on its twin | Stricter. No assertion changed. |
| `dsp/test_kernels.py` also calls `fits` | Stricter |
| `audit/test_what_a_node_can_know.py` allows `mmap` in one file, and `cmath` | **Easier** by those two names, and sound today. That file maps only plain memory, but no test holds it to that. |

The same tester read the three changes that followed the gateway's earlier looks.

| Check | Verdict |
|---|---|
| `node/test_links.py`: the second talker begins at 16.0 s | As strict. The move serves only the set-up's demand of 2 s between the two, and the two demands on the sound are unchanged. A talker who begins at 15.5 s is no longer played. |
| `gateway/test_found_by_the_promise_check.py`: PR5's reader is away for 0.2 s | Stricter. The three old cases stay, the failing one must now pass, and an expected failure still holds the bug. |
| `gateway/test_slow_keepers.py` | Stricter, by two seeds. Its mock now says what the test had always meant. |

## A second reading of the tests of the farewell

The reader wrote none of 3ed3467f, 74ef121e, b561eb78, c16c8699, 2c22c95e and eff4ca0b, and read their changes to the tests.

| Check | Verdict |
|---|---|
| `gateway/test_later_meetings.py`: ND10 has a case with a farewell | Stricter. The old case is still a strict expected failure, with its 60 s. The new one waits 10 s, and asks for the track too. |
| `gateway/test_open_bugs_of_the_record.py`: its lambda takes the track | As strict. It gives the same carriers. |
| `archive/test_union.py` asks for `lost_since(0)` | As strict: that counts every loss. |
| `audit/test_what_a_node_can_know.py` allows `cmath` | As strict. Like `math`, it reads no clock and no file. |
| `proxy/test_pauses.py`, `node/test_stopping.py` | They only add tests. |
| `gateway/test_earshot.py` | New, and too easy: its desk always scored best, which hid [ND11](bugs/ND11-a-desk-stood-in-for-the-floor.md). |

The reader then changed two checks, **which nobody else has read.** `test_earshot.py` went with its rule, and its whole room is now an expected failure of ND10 in `test_standing_in.py`.
`archive/test_damage_alarm.py` asks that the alarm stands for four days, and then ends.

## A second reading of KD4's test, the stand-ins and the alarm of a loss

The reader wrote none of e325cf0f, 3ddcd389 and 8fbc135b, and ran each test.

| Check | Verdict |
|---|---|
| `gateway/test_starved_second_look.py`: KD4's expected failure asks for one frame of the first 10 s, in 98 rooms | **Easier** in each room, though it still holds KD4. Of 55 rooms two failed, seeds 21 and 24, and both fail the old demand too. But a later hole or a second stream now passes, and it no longer asserts that the room is starved or the meeting saved. It goes by when a frame was captured: 15 rooms passed whose first frame came after over 10 s. When KD4 is fixed, ask `is_whole` of those rooms again. |
| `gateway/test_earshot.py`: its five tests of the rule are gone | Rightly so, since the rule is gone. |
| Its whole room, now in `gateway/test_standing_in.py` | **Easier:** the story and the demands are the same, but it passed, and is now an expected failure of ND10. That is the stated cost of ND11's fix. It fails at its first demand, that the meetings are saved. Any `AssertionError` excuses it, so a loss of their sound would too. |
| `gateway/test_standing_in.py`: a question in a long outage | New, and sound. With the rule put back it fails, with 63 frames of 63 from the desk. It asks whose frames the track has, and not what is in them. |
| `archive/test_damage_alarm.py`: four days, where it was an hour | As strict. The alarm must still stand 1,800 s before its time and be gone 100 s after it, and it still counts one segment. |

After that reading, ND10's whole room excuses only a meeting that is still `saving`. One that is saved with less sound fails.
