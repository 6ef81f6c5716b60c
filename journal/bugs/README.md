# Bugs

One file for each bug that was known at 0b20f5c or has been found since: how it showed, its cause, its fix, its test and what the fix cost.
A bug that was found twice has two ids. Letters A to L are of the review of 0b20f5c, and later letters came of mending those.
What is open or partly fixed is in the README's [known issues](../../README.md#known-issues), worst first.

## Open: 27

| Id | What happened |
|---|---|
| [A7](A7-the-1-db-promise-is-missed.md) | The 1 dB promise is missed |
| [B13, A3](B13-A3-live-frames-in-a-jam.md) | In a jam, live frames are on no disk but the gateway's |
| [C7, A6](C7-A6-frames-wait-for-the-lease.md) | Frames are withheld though the gateway has them |
| [C10](C10-a-plan-that-was-never-told.md) | A client without `epoch=` misses a plan that was stored and never told |
| [F4](F4-one-voice-becomes-two-people.md) | One voice that goes to and fro becomes two people |
| [F6](F6-a-passthrough-can-miss.md) | A passthrough can miss the 1 dB promise |
| [G10](G10-missed-card-delays.md) | The survey misses some late cards, and fits the rest only roughly |
| [L12](L12-over-4-mbps-for-a-second.md) | A room can offer over 4,000 kbps in its worst second |
| [Q9](Q9-a-forgotten-meeting-never-expires.md) | A meeting that the proxy's folder lacks never expires |
| [Q10](Q10-a-waiting-erasure-leaves-the-voice.md) | While an erasure waits, the voice is still in the others' streams |
| [Q16](Q16-a-restored-meeting-expires-late.md) | A meeting that is open in a restored folder can expire late |
| [Q30](Q30-a-restore-forgets-what-a-keeper-has.md) | A restore forgets the deletion of sound that only an absent keeper has |
| [Q31](Q31-late-sound-outlives-the-rooms-retention.md) | Sound that keepers hand over late outlives the room's retention |
| [Q40](Q40-a-gateway-takes-new-frames-for-expired.md) | A gateway whose date is behind takes its new frames for expired, and saves none |
| [R31](R31-a-seam-where-room-time-began-anew.md) | A stitched stream skips or repeats up to 32 ms where every node has rebooted in an outage |
| [R32](R32-a-missed-mute-is-heard-until-it-is-answered.md) | A missed mute can be heard live until its order is answered |
| [T11](T11-a-stream-goes-on-after-its-takeover.md) | In a split room, a stream goes on after its takeover |
| [X2](X2-the-plans-before-the-first-frame.md) | A client that asks for the whole history without `epoch=` misses the first plans |
| [X3](X3-a-kill-is-dated-before-it-lands.md) | The audit blames a gateway for a frame that left while it was being killed |
| [X4](X4-the-best-microphone-coordinates.md) | A fallback is far below the best microphone |
| [X5](X5-too-many-streams-in-an-echoing-room.md) | Three talkers get up to eight streams, and their heads are overloaded |
| [X11](X11-no-end-for-a-successor-without-frames.md) | A resumed client gets the link of a successor that has no frames, and never its `end` |
| [X12](X12-a-successor-dated-by-a-fresh-clock.md) | A successor's first frames are misdated if the announcement has gone |
| [X20](X20-a-link-into-the-next-meeting.md) | A gateway that was away at a close links a talker into the next meeting |
| [X21](X21-nobody-is-found-in-a-jam.md) | Speech is lost if every node reboots in a jam |
| [Y14](Y14-sound-from-before-any-gateway-is-misdated.md) | Sound from long before a time base's first gateway is misdated |
| [Z40](Z40-speech-twice-after-a-reboot-and-a-cut.md) | Speech comes twice if the gateway is cut off just after every node has rebooted |

## Partly fixed: 36

| Id | What happened |
|---|---|
| [A1](A1-every-node-reboots-in-an-outage.md) | Speech was lost when every node rebooted while the gateway was away |
| [A2](A2-a-mute-in-an-outage.md) | A mute while the gateway was away lost the speech from before it |
| [A11](A11-wiped-keepers-and-booted-leaders.md) | A `saved` named a wiped node, and a rebooted node led with an old epoch |
| [B4](B4-one-date-expired-the-archive.md) | One wrong date expired a room's whole archive |
| [B15](B15-erasing-on-a-full-disk.md) | A keeper with a full disk lost a whole file by erasing one frame |
| [C1, A5, K7](C1-A5-K7-late-frames-at-a-takeover.md) | Readers dropped frames that came late at a takeover |
| [C2, A4](C2-A4-streams-that-a-client-never-named.md) | A resumed client was never sent whole saved streams |
| [C8, A9](C8-A9-a-resting-head-keeps-its-streams.md) | A head rested for up to 72 s, and kept its streams meanwhile |
| [D8](D8-two-crystals-confirm-room-time.md) | A stolen node could move the room's calendar, and stop the room for good |
| [D13](D13-no-meeting-no-history.md) | An `audio` token heard past meetings once the proxy had lost its folder |
| [E7](E7-a-recording-given-twice.md) | A recording that was there twice ruined `micmesh separate` |
| [E11](E11-nearly-16-khz.md) | Sound at nearly 16 kHz was dated seconds wrongly |
| [F1](F1-a-successor-judged-by-its-fallbacks.md) | The checkers gave a successor to the wrong talker |
| [F2](F2-a-head-in-doubt-muted.md) | The guard muted frames that it knew to be risky |
| [G1, A10](G1-A10-where-the-talker-was.md) | Old sound was fetched from where the talker is now |
| [G2](G2-dropped-samples.md) | After a card dropped samples, 1.6 s of sound were given as another moment's |
| [G3, A13](G3-A13-clocks-kept-their-errors.md) | A clock kept its error for ever |
| [G6](G6-card-delays-and-power-cuts.md) | Late cards lost their delays in a power cut |
| [G8](G8-the-survey-misfires.md) | The survey took prompt cards for late ones |
| [G11](G11-the-rate-of-room-time.md) | Room time's rate ran away while masters kept dying |
| [H2, A12](H2-A12-a-link-was-never-told.md) | A talker was recognised, and nobody was told |
| [H5, E5](H5-E5-a-knock-stopped-captions.md) | One knock took a talker out of the captions for minutes |
| [I9](I9-back-to-a-lower-term.md) | Epochs fell when the proxy went back to an older leader |
| [L1](L1-neighbours-lose-their-streams.md) | In an echoing hall, people who sit still lose their streams |
| [L2](L2-late-senders-taken-for-a-queue.md) | A room stayed at congestion level 5 after an overload |
| [L11](L11-breaches-that-were-not-traced.md) | Breaches with no known cause |
| [L13](L13-what-the-checkers-did-not-see.md) | The checkers were blind to lost speech and to splits |
| [M10](M10-a-verdict-took-another-meeting.md) | `settle --erase` destroyed more than the person had decided |
| [M31](M31-clocks-that-leap-together.md) | Clocks that were set on together expired a meeting that had just closed |
| [Q15](Q15-retention-of-sound-dated-behind.md) | `archive retain` destroys sound that a gateway has dated too early |
| [S2](S2-a-flood-from-the-operators-address.md) | A mute waits behind TLS greetings from the operator's own address |
| [S11](S11-a-recorded-announcement-sets-the-clock-back.md) | A stolen node's recording of an announcement sets the room's clock back |
| [T10](T10-two-clocks-at-a-plain-link.md) | Stitched readers lose up to 0.2 s at a plain link between gateways whose clocks differ |
| [Y10](Y10-erased-sound-was-fetched.md) | Sound that was erased while the gateway was away reached live clients |
| [Y12](Y12-a-second-takeover-in-a-split.md) | A split made a second takeover while the archive was away |
| [Z1](Z1-a-drop-while-a-node-starts.md) | A drop in a node's first seconds misdated up to 38 s of its sound |

## Fixed: 144

| Id | What happened |
|---|---|
| [A8](A8-gaps-and-repeats-at-plain-links.md) | Plain links hid gaps and repeats |
| [B1, D3](B1-D3-orders-dated-by-a-wrong-clock.md) | A gateway that booted with its clock behind misdated every order |
| [B2, D1](B2-D1-a-restore-erased-later-meetings.md) | Restoring the proxy's folder erased every meeting since the backup |
| [B3, D2](B3-D2-one-date-expired-meetings.md) | One wrong date expired every meeting |
| [B5](B5-a-tombstone-reached-the-future.md) | One clock that was ahead erased all future sound |
| [B6, K8](B6-K8-delete-deleted-nothing.md) | `archive delete` said that it had deleted, and had not |
| [B7](B7-a-second-erasure-took-the-others.md) | A second erasure of a talker took the others' speech |
| [B8](B8-hold-from-the-save.md) | Keepers let go of frames as soon as the archive was back |
| [B9](B9-an-export-says-what-is-missing.md) | An export had silence for lost frames, and said nothing |
| [B10](B10-commands-passed-undone-work.md) | Commands exited with 0 though their job was not done |
| [B11, E2](B11-E2-a-full-archive.md) | A full archive could not delete, and one failed write stopped saving for good |
| [B12](B12-keepers-lacked-the-audio.md) | Behind a delay, a frame took over 1 s to reach two keepers |
| [B14](B14-own-scrub-cursor.md) | One server that took no writes stopped the scrub of all three |
| [B16](B16-spread-no-other-room.md) | Spreading the archive removed copies of another room |
| [B17](B17-note-the-day-again.md) | A server that had lost its note of a day passed the scrub |
| [B18, H3](B18-H3-a-number-was-given-again.md) | A talker's number went to another person |
| [B19, K4](B19-K4-pages-of-a-silent-server.md) | A meeting that only a silent server had was read as silence |
| [C3](C3-announcements-were-cut-short.md) | A full announcement forgot speech, or muted a talker |
| [C4](C4-frames-before-their-link.md) | A successor's frames came before its link |
| [C5](C5-a-takeover-was-too-sure.md) | A takeover repeated over 1 s |
| [C6](C6-gateways-deposed-each-other.md) | Two gateways deposed each other for as long as a room was split |
| [C9](C9-a-term-from-the-future.md) | A clock that was ahead made epochs fall later |
| [C11](C11-a-vanished-stream-never-ended.md) | A stream that had vanished never ended |
| [C12](C12-whole-streams-twice.md) | The Python client got whole streams twice |
| [C13](C13-speech-from-an-outage-was-never-fetched.md) | Speech from during an outage was never fetched |
| [C14](C14-a-loop-of-links.md) | `same_talker` links formed a loop |
| [C15](C15-epoch-0-read-the-whole-archive.md) | `epoch=0` read the whole archive before any live frame |
| [C16](C16-a-break-before-the-first-frame.md) | A client that reconnected before its first frame missed speech |
| [D4](D4-expired-sound-stayed-in-memory.md) | An expired meeting's last minute was served without end |
| [D5](D5-guard-the-gateways-port.md) | With no token, anyone could block a mute or crash a gateway |
| [D6, K2, K3, L15](D6-K2-K3-L15-a-missed-mute-was-replayed.md) | A missed mute was replayed and exported |
| [D7](D7-no-nodes-confirmed-a-mute.md) | A mute was confirmed by 0 of 0 nodes |
| [D9](D9-a-recorded-order-switched-microphones-on.md) | A stolen node switched the microphones on with a recorded order |
| [D10](D10-voices-outlived-the-close.md) | Voices outlived the close |
| [D11](D11-rosters-remember-removals.md) | A change to an old roster let a revoked node back in |
| [D12](D12-believe-a-gateway-less.md) | Whoever ran one room's gateway could harm every room |
| [D14](D14-nodes-kept-a-deleted-meeting.md) | Nodes kept two minutes of a deleted meeting |
| [D15](D15-strangers-work-in-turns.md) | With no token, anyone could make every room 2 s late |
| [E1](E1-a-tone-is-not-clipping.md) | A tone of 3 s turned the room's filtering off for five minutes |
| [E3, E4](E3-E4-a-network-that-goes-away.md) | A network that went away ended every node, and a new interface left a station deaf |
| [E6](E6-a-folder-that-is-not-ascii.md) | The archive could not start under a folder named Büro |
| [E8](E8-a-late-launcher-and-flaky-tests.md) | A launcher that rejoined late hung, and four tests failed on a busy machine |
| [E9](E9-another-scale.md) | `Pipeline` found nobody in 16-bit values held as floats |
| [E10](E10-an-empty-key.md) | A first start on a full disk spoiled every later start |
| [E12](E12-a-paused-node-exits.md) | A node that was paused for over 5 s could exit when it resumed |
| [E13](E13-seconds-of-sound.md) | `sound_s` was twice the truth, and a `.raw` file gave a traceback |
| [E14](E14-no-signal-no-way-back.md) | After a jam, a small room stayed degraded for good |
| [E15](E15-a-full-scratch-disk.md) | A full `TMPDIR` ended `micmesh separate` with a bus error |
| [F3](F3-an-unheard-double-stayed.md) | A double that no head had reported on stayed for ever |
| [G4](G4-the-past-was-misdated.md) | A gateway that had been away misdated the past |
| [G5](G5-old-blocks-cut-again.md) | A node that was long paused gave sound of the wrong moment |
| [G7](G7-a-click-in-an-early-copy.md) | A frame that was sent ahead could end in a click |
| [G9](G9-false-alarms-of-the-checker.md) | The checker failed frames that were right |
| [H1](H1-outage-words-under-wrong-names.md) | What was said in an outage was repeated under other people's names |
| [H4](H4-a-guessed-link-erased-a-talker.md) | A guessed link overruled a name, or erased another person |
| [H6](H6-everybody-under-one-name.md) | A room that could not be separated went under one person's name |
| [H7](H7-names-lost-with-a-late-gateway.md) | Names were lost if the gateway came back after the nodes |
| [H8](H8-the-pages-transcript-repeats.md) | The page's transcript had a takeover's repeat twice |
| [H9](H9-listen-stops-at-a-plain-link.md) | `micmesh listen` stopped at a plain link, and exited with 0 |
| [H10](H10-only-one-link-of-a-stream.md) | The proxy heard only one link of each stream |
| [H11](H11-a-link-with-no-voice.md) | Two streams were linked with no voice heard |
| [H12](H12-an-export-ran-out-of-files.md) | A long export ran out of open files |
| [H13](H13-two-names-in-one-file.md) | Two names shared one file of an export |
| [I1](I1-silence-after-a-split.md) | After a split, clients fell silent and history hid saved frames |
| [I2](I2-a-stale-standby-switched-microphones-on.md) | A stale standby switched the microphones on after a confirmed close |
| [I3](I3-a-slow-name-stops-everything.md) | One slow host name shut out all clients, and stopped saving |
| [I4](I4-a-split-room-kept-a-mute.md) | What the other side of a split room saved of a mute stayed in the archive |
| [I5, J4](I5-J4-a-gateway-that-lost-power.md) | A client that cannot ping waited for ever on a gateway that had lost power |
| [I6](I6-no-mute-through-the-standby.md) | A room could not be muted, though the proxy reached its standby |
| [I7](I7-hopping-between-two-gateways.md) | After a split, an export hopped between two microphones |
| [I8](I8-erased-frames-are-not-unsaved.md) | After a missed mute, the alarm that saving is behind never cleared |
| [I10](I10-the-authorities-read-again.md) | With TLS and captions, the proxy stalled every 2 s |
| [J1](J1-a-listener-only-listens.md) | A WebRTC listener could fill the machine's memory |
| [J2, J7, J8](J2-J7-J8-outputs-and-the-past.md) | One listener could end all outputs, and after a break they played the past, or nothing |
| [J3](J3-pages-say-only-what-they-know.md) | A page that had lost the proxy said "Muted" and "all is well" |
| [J5](J5-attendees-read-the-effect.md) | Attendees read "The room is muted." while it listened |
| [J6](J6-two-buttons.md) | A double click on Mute unmuted the room |
| [J9](J9-a-frozen-encoder.md) | A frozen encoder was never replaced |
| [J10](J10-a-dead-recognisers-draft.md) | A dead recogniser's draft stayed on every screen |
| [J11](J11-sound-ends-with-its-button.md) | A raw microphone played on into the next meeting |
| [J12](J12-a-phone-keeps-its-lines.md) | A phone that reconnected dropped lines |
| [J13](J13-clear-frames-wait-for-the-archive.md) | After a takeover, clear frames waited for the archive |
| [J14](J14-captions-have-a-heartbeat.md) | A phone whose connection had died looked like a silent room |
| [K1](K1-a-stranger-restarted-a-server.md) | Anyone who reached an archive server could end it |
| [K5](K5-a-meeting-that-the-archive-never-heard-of.md) | A restore erased a meeting that was held while the archive was away |
| [K6](K6-a-deletion-that-was-not-done.md) | A deletion was answered as done, and was not |
| [L3](L3-a-server-takes-all-memory.md) | One flipped bit made an archive server take all memory |
| [L4](L4-decoded-again.md) | A rescued frame that was decoded again could fail a whole export |
| [L5](L5-an-idle-rooms-time-went-back.md) | An idle room's time could go back after a blackout |
| [L6](L6-strangers-at-enrolment-and-ports.md) | A stranger could be approved, take new nodes, or race for a port |
| [L7](L7-the-survey-of-a-large-room.md) | The survey of sound cards held up a large room's coordinator |
| [L8](L8-false-rot-after-an-erasure.md) | An erasure raised the alarm that a disk was damaged |
| [L9](L9-a-new-meeting-got-the-last-ones-talkers.md) | A meeting that opened while the gateway was away got the last meeting's talkers |
| [L10](L10-a-frozen-recogniser.md) | A frozen recogniser was not noticed, and captions waited for a dead archive |
| [L14](L14-two-machines-offsets.md) | The assertion on two machines' offsets failed once |
| [M1](M1-an-erasure-after-an-outage-took-everyone.md) | Erasing a talker just after an outage took everyone's unsaved speech |
| [M11](M11-only-a-hundred-were-withheld.md) | Of over 100 spans to withhold, the oldest were served |
| [M12](M12-an-upgrade-expired-a-room-that-was-behind.md) | An upgrade expired the meetings of a room whose clock had been behind |
| [M13](M13-an-old-tombstone-took-the-future.md) | An old tombstone of the whole room still took its future |
| [M14](M14-archive-delete-left-sound.md) | `archive delete` left sound that it had been told to delete |
| [M15](M15-a-restored-meeting-swallowed-the-next.md) | With the proxy's date behind, a restored meeting took in the next one |
| [M30](M30-an-erasure-given-again.md) | An erasure that was given again destroyed a stream that nobody had named |
| [M32](M32-a-forgotten-meeting-that-went-on.md) | After a restore, what was said in a forgotten meeting was erased as a missed stop |
| [Q1](Q1-a-deletion-took-the-next-meeting.md) | `archive delete --all` destroyed what the room said next |
| [Q2](Q2-a-restored-meeting-ended-too-early.md) | A restored meeting was deleted with 200, and its sound stayed |
| [Q3](Q3-a-backup-switched-the-microphones-on.md) | A backup switched the microphones on after a confirmed close |
| [Q4](Q4-late-sound-escaped-an-erasure.md) | Sound that was saved late escaped an erasure in a blind span |
| [Q5](Q5-a-restart-forgot-a-missed-close.md) | A restart forgot what was missed of a close |
| [Q6](Q6-an-erasure-took-a-strangers-word.md) | Erasing a talker took another's word between two holes |
| [Q7](Q7-a-reboot-went-back-under-a-tombstone.md) | After a boot with an early date, new speech fell under the last tombstone |
| [Q8](Q8-an-erasure-read-a-whole-year.md) | Erasing a talker read the archive 17,000 times |
| [Q11](Q11-an-export-by-a-guessed-time.md) | An export by a guessed time held sound from before its meeting |
| [Q12](Q12-hours-that-ended-early.md) | A meeting whose hours ended early lost what was said next |
| [Q13](Q13-a-proxy-that-would-not-stop.md) | A proxy did not stop while an erasure waited for the archive |
| [Q14](Q14-a-forgotten-meeting-went-on.md) | Deleting a restored meeting took the end of a forgotten one |
| [Q17](Q17-two-stories-left-sound-readable.md) | Two stories left sound readable that an order had demanded |
| [R1](R1-a-stale-stop-hid-later-speech.md) | A stop that came after its end hid what had been said since |
| [R2](R2-the-other-gateway-replayed-an-erased-pause.md) | A gateway replayed a pause that had been erased while it was cut off |
| [R10](R10-a-short-mute-was-kept.md) | A mute that ended before its gateway was found silent was kept |
| [R11](R11-a-missed-stop-died-with-the-proxy.md) | A missed stop was kept if the proxy died as the room listened again |
| [R12](R12-a-revision-that-could-not-be-outbid.md) | A stolen gateway left its room beyond orders for good |
| [R13](R13-captions-of-a-missed-mute.md) | Captions of a missed mute were shown while the archive was away |
| [R14](R14-a-standby-withheld-what-was-kept.md) | A standby went on withholding sound that a person had decided to keep |
| [R15](R15-a-slow-stop-hid-what-followed.md) | A stop that was under 3 s late hid what had been said since its end |
| [R30](R30-a-node-denied-sound-that-was-held-up.md) | Nodes denied sound that was only held up, and it was never fetched |
| [S1](S1-reports-in-small-parts.md) | One gateway's report of thousands of streams stalled every room |
| [S10](S10-a-whep-offer-probes-and-stalls.md) | A WHEP offer could make the host probe any address, or hold up all of a room's outputs |
| [S12](S12-hosts-that-are-no-names.md) | A slip in `--hosts` gave a traceback, or a wait without end |
| [S13](S13-an-unmute-that-was-held-up.md) | An unmute that was held up undid the mute that was pressed after it |
| [T1](T1-an-older-plan-after-the-greeting.md) | A fresh client that resumed at once was taken back to an older plan |
| [T2](T2-owed-sound-from-before-a-client-joined.md) | A resumed client missed owed sound from before it had joined |
| [T3](T3-saves-of-owed-sound.md) | A client that named only frames missed the `saved` events of owed sound |
| [T12](T12-a-plan-that-no-summary-has.md) | A client with `epoch=` missed a plan that was stored as the archive went away |
| [T13](T13-an-older-plan-when-the-archive-returns.md) | A client without `epoch=` was taken back to an older plan when the archive returned |
| [V10](V10-a-good-server-was-blamed.md) | The alarm blamed the one archive server that worked |
| [V11](V11-no-way-to-hear-a-doubt.md) | On one machine, the owner had no way to hear what is in doubt |
| [V12](V12-roles-that-never-left-memory.md) | Every head and coordinator that a node had been stayed in its memory |
| [X1](X1-the-audit-stops-at-a-damaged-export.md) | The audit gives no verdict on a run that has lost frames |
| [X10](X10-a-restart-in-a-mute-repeats-speech.md) | A gateway that restarts in a mute publishes earlier speech again, and links nobody |
| [Y1](Y1-a-useless-leader-kept-the-room.md) | A leader that could serve nobody kept the room from its standby |
| [Y2](Y2-an-end-after-a-takeover.md) | After a split, a stream that had been taken over also got an `end` |
| [Y3](Y3-every-talker-from-node-0.md) | A stream that no node remembered was fetched from node 0 |
| [Y11](Y11-a-leader-that-no-node-heard.md) | A leader that its standby heard, and no node did, kept the room |
| [Y13](Y13-three-faults-of-the-explorer.md) | The explorer hid a wrong `end`, and raised two false alarms |
