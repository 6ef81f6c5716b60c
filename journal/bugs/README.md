# Bugs

One file for each bug that was known at 0b20f5c or has been found since: how it showed, its cause, its fix, its test and what the fix cost.
A bug that was found twice has two ids. Letters A to L are of the review of 0b20f5c, and later letters came of mending those. N is for what testers found with real processes.
What is open or partly fixed is in the [known issues](../../docs/known-issues.md), worst first.
A page names its test as it was when the bug was fixed. Those of old folders, replaced proxies and stepped clocks are now [stories](../life.md).

## Open: 85

| Id | What happened |
|---|---|
| [AX1](AX1-crossing-orders-are-both-confirmed.md) | Two orders that cross at two proxies are both confirmed |
| [AX9](AX9-a-wrong-key-is-never-named.md) | A standby with another key is refused, and nothing says why |
| [BA2](BA2-a-given-up-stop-reaches-the-next-meeting.md) | A stop of `current` that was given up can still reach the next meeting |
| [BJ1](BJ1-a-floor-that-rises-leaves-a-gap.md) | Live clients get a gap for the last moment before a mute, and history has it |
| [CN6](CN6-gstreamer-swaps-channels.md) | The manual's GStreamer receiver swaps channels |
| [CN7](CN7-gstreamer-exits-at-a-restart.md) | The manual's GStreamer receiver exits when `micmesh rtp` restarts |
| [CN10](CN10-subtitles-break-at-no-break-spaces.md) | Subtitles break where they may not |
| [DB4](DB4-a-room-below-its-best-microphone.md) | A room can end below its best microphone |
| [DB5](DB5-another-person-under-a-name.md) | A stream carries another person, and is not marked |
| [DN1](DN1-a-given-up-write-lands-after-the-sweep.md) | A write that was given up lands after the sweep |
| [DN5](DN5-the-store-follows-http-proxy.md) | The store's requests follow `HTTP_PROXY` |
| [DN6](DN6-twins-need-the-name-service.md) | Twins do not pair while names cannot be looked up |
| [DN7](DN7-a-reset-leaves-a-traceback.md) | A reset leaves a traceback in the gateway's log |
| [ES3](ES3-a-takeover-in-a-spell-of-heavy-loss.md) | In a spell of heavy loss a twin may replace a leader that is no worse |
| [G10](G10-missed-card-delays.md) | The survey misses some late cards, and fits the rest only roughly |
| [HS5](HS5-a-meeting-opened-in-an-outage.md) | A meeting that follows a close within one outage of the phones can lack its first 13 s |
| [JD1](JD1-a-long-jams-sound-stays-on-the-nodes.md) | After a long jam, its sound stays on the nodes' disks for longer than it did |
| [KD4](KD4-a-starved-room-is-slow-to-find-the-next-talker.md) | A starved room can lack the next meeting's talker for over 10 s |
| [KN14](KN14-what-an-erasure-cannot-do.md) | Limits of erasing and muting that were listed as faults |
| [KN16](KN16-a-room-stays-ahead.md) | A room whose clock got ahead stays ahead |
| [KN21](KN21-a-saved-came-two-minutes-late.md) | A few `saved` came over two minutes late |
| [KN31](KN31-frames-wait-with-no-fault.md) | Frames come up to 9 s late with no fault |
| [KN46](KN46-a-mute-after-hundreds.md) | A mute costs more with each earlier one of its meeting |
| [KN48](KN48-other-voices-and-wrong-words.md) | Other voices leak in, and one word in seven is wrong |
| [KU3](KU3-a-track-in-an-unfinished-erasure.md) | 18 frames of a room track were not shown to be withheld |
| [KU4](KU4-a-stopped-host-had-a-gap.md) | A host that was stopped under stalls had a gap of 2 s |
| [KU5](KU5-starved-nodes-lost-frames.md) | Starved nodes lost 32 frames in a rolling upgrade |
| [KU6](KU6-a-new-bridge-drops-a-lone-backlog.md) | A new bridge drops the backlog of a phone that shares no sound |
| [KU10](KU10-an-erasure-waits-minutes-for-saving.md) | An erasure can wait minutes for saving |
| [KU12](KU12-a-takeover-forgets-a-stray-phones-frames.md) | A gateway's failure leaves another room's talk served |
| [KU17](KU17-linked-streams-share-seconds.md) | Linked streams can share up to 5.6 s |
| [KU18](KU18-frames-came-after-their-end.md) | A late joiner got a stream's frames after its `end` |
| [KU19](KU19-the-proxys-benchmark-hangs.md) | `benchmarks.proxy_delay` gives no result for many rooms |
| [KU20](KU20-a-hundred-listeners-and-a-chain-of-takeovers.md) | With 100 listeners, one failure became a chain of takeovers |
| [KU23](KU23-four-untraced-answers.md) | Four wrong answers were seen once, and never traced |
| [KU24](KU24-two-files-with-changing-rates.md) | `separate` can fail where two files' rates both change |
| [KU27](KU27-the-labs-priorities-slow-a-mute.md) | The lab's priorities for a crowd make a mute slower |
| [KU28](KU28-a-stall-between-two-clock-readings.md) | Two more places can be misled by a stall between two clock readings |
| [KU29](KU29-frames-skipped-and-a-frame-unpublished.md) | Plain PCM skipped frames, and a frame that nobody published was archived |
| [LJ1](LJ1-a-late-joiner-got-an-earlier-stream.md) | A client that joined late was sent an earlier stream, and so had a hole |
| [LT2](LT2-slow-downloads-stop-all-exports.md) | Four slow downloads leave every other export with no answer |
| [LT4](LT4-a-deposed-gateway-keeps-its-sound.md) | A deposed gateway keeps its sound in memory, also after a deletion |
| [LT5](LT5-history-readers-delay-the-live-sound.md) | Readers of history make another client's live frames late |
| [LT6](LT6-no-resume-after-380-streams.md) | A client that names all its streams cannot resume after about 380 |
| [LT7](LT7-a-long-outage-loses-a-talker.md) | After a gateway's outage of 39 minutes, sound expires while other sound is fetched |
| [ND12](ND12-a-desk-hides-that-nobody-listened.md) | A mixing desk hides that the other microphones were not listening |
| [O311](O311-more-talkers-than-nodes.md) | A talker for whom no node is left has no stream |
| [O350](O350-withheld-early-by-every-clock.md) | Sound that every clock dated too early is withheld before the room's retention is over |
| [OT2](OT2-an-order-that-missed-its-seal.md) | A meeting whose opening missed its seal never expires, and its deletion waits |
| [PA2](PA2-a-named-remark-stays-someone-on-screens.md) | A named remark stays "Someone" on phones and screens |
| [PA5](PA5-naming-a-remark-names-a-talker.md) | Naming a remark can name a whole talker |
| [PA7](PA7-an-open-meetings-export-is-partial.md) | The page does not say that an open meeting's export is partial |
| [PA8](PA8-a-search-for-a-title-and-a-word.md) | A search for a word of the title and a spoken word finds nothing |
| [PA9](PA9-a-merge-drops-a-name.md) | Merging two named talkers drops one name, with no word |
| [PA10](PA10-the-page-shows-a-commands-words.md) | The page refuses an export in a command's words |
| [PA14](PA14-no-phones-look-like-an-unconfirmed-mute.md) | A room with no phones left raises `mute_unconfirmed` |
| [PA15](PA15-approving-a-dismissed-phone.md) | Approving a revoked phone seems to work, and does not |
| [PA16](PA16-a-takeover-forgets-that-a-node-is-off.md) | A takeover forgets that a node was marked as off |
| [PA17](PA17-a-dead-proxy-raises-no-alarm.md) | The death of one of two proxies raises no alarm |
| [PA18](PA18-a-dead-raw-microphone-stays-pressed.md) | "Raw mic" stays pressed when its node dies |
| [PH4](PH4-a-round-trip-gets-phones-left-out.md) | On uneven Wi-Fi, the wait for an answer costs phones half their gain |
| [PR2](PR2-a-room-closed-before-its-second-look.md) | A lab's room told its clients that they had everything, and then found more speech |
| [PR4](PR4-an-announced-end-lost-its-link.md) | A takeover with no frames was forgotten, since an announcement had space only for its end |
| [PR5](PR5-a-resume-waits-for-the-archive.md) | At a second takeover, a client that gives no `saved=` waits for the archive |
| [Q600](Q600-published-frames-never-get-their-saved.md) | Some published frames never get their `saved` after three faults at once |
| [RC4](RC4-an-erased-guest-is-heard-live.md) | An erased guest's last remark reaches live clients after the answer |
| [SD6](SD6-a-partners-silence-comes-first.md) | A partner's silence can take the place of its head's sound |
| [TN3](TN3-a-starved-leader-goes-on-in-a-split.md) | In a starved room, both sides of a short split publish |
| [TN6](TN6-booted-nodes-lead-with-an-old-epoch.md) | After every node has rebooted, they follow an old epoch |
| [TN8](TN8-a-splice-misses-a-stored-plan.md) | A spliced client misses a plan that history has |
| [TN9](TN9-a-twin-says-saved-on-wiped-nodes.md) | A new twin's `saved` names a node that has been wiped |
| [TV5](TV5-a-return-after-a-takeover-makes-all-nodes-write.md) | A node's return after a takeover makes every node write its sound |
| [US1](US1-first-words-fall-between-a-stream-and-a-remark.md) | A talker's first word can be in no stream |
| [US2](US2-the-next-meetings-first-speaker.md) | The next meeting's first speaker is late, and under "Someone" |
| [US3](US3-a-remark-is-added-to-its-own-talker.md) | A remark is added to its own talker's stream in the export |
| [US4](US4-the-owners-token-lasts-half-a-day.md) | A link that was asked for 30 days lasts 12 hours, with no word |
| [US5](US5-a-close-is-called-an-erasure.md) | A slow close is called an erasure |
| [VE3](VE3-late-takeovers-link-the-wrong-talkers.md) | In a venue with late rooms and takeovers, links name the wrong talker |
| [VO1](VO1-a-like-voice-is-taken-for-a-leak.md) | A newcomer who sounds like somebody who is speaking is taken for a leak |
| [WD4](WD4-an-erasure-waits-for-ever-for-a-dead-server.md) | An erasure never ends while one server is dead and another has restarted |
| [WD8](WD8-plain-pcm-has-no-gate.md) | Plain PCM has other voices between its talker's turns |
| [WD9](WD9-every-date-is-unproved.md) | By default every frame has `date_unproved` |
| [WD30](WD30-a-host-has-no-caution.md) | `micmesh host` has no `--caution` |
| [Y72](Y72-frames-with-no-keeper-go-with-every-disk.md) | Frames that no keeper had are lost with the gateway's disk and all the servers' |
| [YP5](YP5-named-inputs-after-an-upgrade.md) | After an upgrade, a named input can still get a revoked node |

## Partly fixed: 71

| Id | What happened |
|---|---|
| [A7](A7-the-1-db-promise-is-missed.md) | The 1 dB promise is missed |
| [B15](B15-erasing-on-a-full-disk.md) | A keeper with a full disk lost a whole file by erasing one frame |
| [C1, A5, K7](C1-A5-K7-late-frames-at-a-takeover.md) | Readers dropped frames that came late at a takeover |
| [C7, A6](C7-A6-frames-wait-for-the-lease.md) | Frames are withheld though the gateway has them |
| [C8, A9](C8-A9-a-resting-head-keeps-its-streams.md) | A head rested for up to 72 s, and kept its streams meanwhile |
| [CN3](CN3-a-recorder-made-time-up.md) | One recorder's repeated buffer made all the others seem to pause |
| [D8](D8-two-crystals-confirm-room-time.md) | Stolen nodes could move the room's calendar, and stop the room for good |
| [DB1](DB1-a-stream-became-another-persons.md) | A stream became another person's |
| [DB2](DB2-a-jam-filled-resting-streams.md) | A jam filled resting streams with whoever spoke |
| [E7](E7-a-recording-given-twice.md) | A recording that was there twice ruined `micmesh separate` |
| [ED2](ED2-a-phone-was-carried-out.md) | A phone that was carried out put what it heard there into the meeting |
| [ED3](ED3-phones-lose-an-outage.md) | Speech in an outage of the phones' Wi-Fi is lost |
| [F4](F4-one-voice-becomes-two-people.md) | One voice that went to and fro became two people |
| [FD1](FD1-unsaved-frames-were-called-damaged.md) | An export called frames damaged that were never saved, and whose sound it had |
| [G2](G2-dropped-samples.md) | After a card dropped samples, 1.6 s of sound were given as another moment's |
| [G3, A13](G3-A13-clocks-kept-their-errors.md) | A clock kept its error for ever |
| [G8](G8-the-survey-misfires.md) | The survey took prompt cards for late ones |
| [H2, A12](H2-A12-a-link-was-never-told.md) | A talker was recognised, and nobody was told |
| [H103](H103-a-leavers-stream-waited-as-their-successors.md) | A leaver's stream took their successor's first turn, and then waited in silence |
| [H106](H106-a-remark-under-the-loudspeakers.md) | The presenter outweighed a short remark, whose stream then stayed silent |
| [H107](H107-a-presenter-had-two-streams.md) | A presenter had two streams, each silent at times |
| [KN18](KN18-sound-that-no-node-had-written.md) | Sound that no node had written goes when they all reboot |
| [KN28](KN28-a-takeover-joined-two-people.md) | A takeover joined two people |
| [KN35](KN35-a-dozing-client-parts-the-clocks.md) | A dozing Wi-Fi client stops all filtering, and can part the clocks |
| [KN37](KN37-phones-out-of-step.md) | Phones can be out of step, and one early phone got all the others left out |
| [KN45](KN45-a-missed-write-is-called-rot.md) | A write that missed a server was called damage |
| [KU7](KU7-a-split-rooms-track-lacks-the-far-side.md) | A split room's track lacks the far side |
| [KU21](KU21-a-room-offers-over-4-mbps.md) | With no fault, a room can offer over 4 Mbps for a second |
| [L1](L1-neighbours-lose-their-streams.md) | In an echoing hall, people who sit still lose their streams |
| [L6](L6-strangers-at-enrolment-and-ports.md) | A stranger could be approved, take new nodes, or race for a port |
| [L12](L12-over-4-mbps-for-a-second.md) | A room can offer over 4,000 kbps in its worst second |
| [N134](N134-a-dropout-lowers-the-floor.md) | One microphone that was faint for a second took away the gain of all talkers |
| [N161](N161-withdrawn-in-an-outage-and-restored.md) | A code that was replaced while the archive was away came back with a restore |
| [ND10](ND10-microphones-that-are-collected-before-the-close.md) | Microphones that are collected before the close hold up that meeting, and the next |
| [NS2](NS2-the-host-did-not-start-on-a-full-disk.md) | The host did not start on a full disk |
| [O142](O142-a-noise-gate-degraded-most-frames.md) | Behind noise gates most frames were degraded |
| [O143](O143-one-of-two-talkers-lost-in-an-outage.md) | Of two people who spoke at once in an outage, one was often not captioned |
| [O221](O221-a-run-that-ends-just-after-a-long-outage.md) | A run of the lab that ends just after a long outage lacks that outage's sound |
| [O240](O240-a-click-between-plain-frames.md) | A faint click between two plain frames cost a very clean microphone its 1 dB |
| [O303](O303-a-starved-venue-ends-unsaved.md) | A starved venue of 1,020 nodes ended with frames unsaved |
| [O312](O312-a-talker-found-again-after-a-jam.md) | A talker who is found anew after a jam may have the jam's speech twice |
| [P61](P61-neighbours-behind-a-roving-microphone.md) | Neighbours who pass a roving microphone get each other's streams |
| [PU2](PU2-a-spent-talker-has-no-stream-in-a-jam.md) | A talker whose stream a jam has spent gets none until it is over |
| [Q31](Q31-late-sound-outlives-the-rooms-retention.md) | Sound that keepers hand over late outlives the room's retention |
| [Q604](Q604-islands-found-the-same-talkers.md) | After every node reboots in a jam, some speech comes more than once |
| [Q605](Q605-no-close-after-a-long-run-of-faults.md) | After a long run of faults, no client was told that the lab's room had closed |
| [QC4](QC4-a-lossy-cable-of-the-standby.md) | A standby's lossy cable makes the two gateways change places again and again |
| [R202](R202-consecutive-files-were-laid-over-each-other.md) | `micmesh separate` laid short consecutive files over each other |
| [RL1](RL1-a-remark-carries-a-louder-voice.md) | A remark that is made under a louder voice puts that voice under its person's name |
| [S2](S2-a-flood-from-the-operators-address.md) | A mute waits behind TLS greetings from the operator's own address |
| [SB1](SB1-what-a-stolen-gateway-can-still-destroy.md) | What a stolen gateway can still destroy |
| [SP5](SP5-a-remark-that-no-tracker-hears.md) | A remark that no tracker hears is still in no stream |
| [T11](T11-a-stream-goes-on-after-its-takeover.md) | In a split room, a stream goes on after its takeover |
| [TK4](TK4-one-talkers-file-had-anothers-turn.md) | One talker's file had another's turn |
| [TN2](TN2-a-blip-of-the-standbys-cable.md) | A blip of the standby's own cable deposes a healthy leader |
| [TV1](TV1-a-takeovers-first-frames-are-late.md) | In a large room, a takeover's first frames are late |
| [TW2](TW2-takeovers-on-a-busy-host.md) | On a busy host a twin replaces a leader that has only stalled |
| [U50](U50-a-suspended-machine.md) | A machine that was suspended took the room's time back |
| [U52](U52-a-microphone-that-dies.md) | A microphone that dies in mid-speech takes two seconds of its talker with it |
| [V70](V70-a-stream-waited-for-its-best-microphone.md) | A stream waited for its best microphone without end |
| [VE4](VE4-a-venues-first-seconds-are-late.md) | When all rooms open at once, their first seconds are late |
| [VN3](VN3-noises-get-nameless-streams.md) | Noises get nameless streams |
| [W70](W70-alike-voices-became-one-person.md) | Two people whose voices are alike were taken for one |
| [WB1](WB1-a-talker-who-walks-back-takes-anothers-stream.md) | A talker who walks to another's seat and back takes over that person's stream |
| [WK40](WK40-phones-beside-other-nodes.md) | Phones are not kept in step with other machines' nodes |
| [WK47](WK47-outputs-leave-out-late-speech.md) | An output leaves out speech that is over 300 ms old |
| [WO2](WO2-a-rare-word-becomes-a-name.md) | A rare word can still become a listed name |
| [X4](X4-the-best-microphone-coordinates.md) | A fallback is far below the best microphone |
| [X5](X5-too-many-streams-in-an-echoing-room.md) | Three talkers got up to eight streams, and their heads were overloaded |
| [X57](X57-live-frames-with-no-copy.md) | A gateway that dies takes along the live frames that have no copy yet |
| [YS4](YS4-a-wrong-date-shifts-a-backlog.md) | A wrong date after a restart shifts phones' backlog, and the export says `whole` |

## Closed, not reproduced: 11

| Id | What happened |
|---|---|
| [KD3](KD3-a-stall-makes-a-node-write.md) | A stall of the machine can make a node write its sound |
| [KN13](KN13-expired-sound-with-no-term.md) | Keepers were said to keep expired sound of a stream whose id has no term |
| [KN17](KN17-no-copy-was-left.md) | Sound is gone if the archive is away and nearly every disk is lost |
| [KN36](KN36-jumps-behind-noise-gates.md) | Streams seemed to jump with a gate on every microphone |
| [KN39](KN39-a-frozen-browser.md) | A frozen browser never came back |
| [KN40](KN40-lone-breaches-of-order.md) | Lone jumps, and frames that did not match their node |
| [L11](L11-breaches-that-were-not-traced.md) | Breaches with no known cause |
| [L14](L14-two-machines-offsets.md) | The assertion on two machines' offsets failed once |
| [O101](O101-a-jump-in-a-calm-room.md) | A stream jumped once in a room with no fault |
| [P62](P62-repeats-crowded-out-a-missing-frame.md) | Behind slow disks, needless repeats held up a frame that the keepers lacked |
| [WK44](WK44-titles-after-a-change-of-the-secret.md) | Titles were said to be lost if no folder is kept at a change of the secret |

## Fixed: 947

| Id | What happened |
|---|---|
| [A1](A1-every-node-reboots-in-an-outage.md) | Speech was lost when every node rebooted while the gateway was away |
| [A2](A2-a-mute-in-an-outage.md) | A mute while the gateway was away lost the speech from before it |
| [A8](A8-gaps-and-repeats-at-plain-links.md) | Plain links hid gaps and repeats |
| [A11](A11-wiped-keepers-and-booted-leaders.md) | A `saved` named a wiped node, and a rebooted node led with an old epoch |
| [AC1, AC7](AC1-latest-is-the-meeting-before.md) | At a cut-off proxy, `latest` was the meeting before |
| [AC2](AC2-an-extended-meeting-expires.md) | A paused proxy destroyed a meeting whose retention had been extended |
| [AC3, AC16](AC3-most-tries-won.md) | Two tries at a cut-off proxy outvoted a later, confirmed change |
| [AC4, AC13](AC4-a-late-mute-undoes-an-unmute.md) | A mute that arrived late withheld or destroyed what followed a later unmute |
| [AC5, AC6](AC5-a-refused-start-is-carried-out.md) | Microphones came on after a refusal |
| [AC8](AC8-confirmed-and-told-to-nobody.md) | Revocations were confirmed that no other machine had |
| [AC9, KN1](AC9-a-revoked-token-deletes.md) | A proxy that was cut off or paused obeyed a revoked token |
| [AC10](AC10-operate-destroys-a-meeting.md) | A token for `operate` could destroy a meeting |
| [AC11, AC14, PG10](AC11-a-close-misses-the-new-meeting.md) | Three wrong outcomes of a close |
| [AC15](AC15-an-unnamed-stream-is-destroyed.md) | An erasure destroyed a stream that it had not named |
| [AL1](AL1-the-alarm-of-a-loss-never-ended.md) | The alarm for segments that were damaged on every server never ended |
| [AM1](AM1-a-full-room-never-caught-up.md) | After an outage, a room whose live traffic filled the air never sent a frame again |
| [AR1](AR1-a-failed-sweep-was-called-done.md) | A sweep that had failed was called done |
| [AR2](AR2-what-a-bucket-was-assumed-to-do.md) | A bucket was believed to have deleted |
| [AR3](AR3-a-broken-listing-passed-for-whole.md) | A listing that broke off passed for whole |
| [AR4](AR4-plans-went-with-the-servers.md) | Plans and links did not outlast three wiped servers and a dead leader |
| [AR5](AR5-a-restore-without-its-store.md) | After a restore, a revoked token worked while the store was out of reach |
| [AR6](AR6-an-hour-of-too-much-text.md) | An hour with over 8 MB of text could not be read |
| [AR7](AR7-a-gateway-took-one-server.md) | A gateway took a single server for its archive |
| [AR8](AR8-a-full-disk-gave-a-traceback.md) | An export to a full disk ended in a traceback |
| [AX2](AX2-a-cut-off-proxy-showed-the-next-meeting.md) | A proxy that was cut off gave its readers the next meeting's captions |
| [AX3](AX3-a-cut-off-proxy-went-on-with-an-export.md) | A download went on after its link was revoked and its meeting deleted |
| [AX4](AX4-an-erase-after-a-confirmed-keep.md) | An Erase at one proxy destroyed what a Keep at another had just released |
| [AX5](AX5-an-audio-token-read-the-last-meeting.md) | An `audio` token read the last meeting's title, words and names |
| [AX8](AX8-names-from-the-private-part.md) | A feed named somebody who spoke only in private |
| [AX10](AX10-a-refused-new-code-was-made.md) | A new code was refused, and the old one ended all the same |
| [AX11](AX11-yesterdays-meeting-was-heard.md) | A listener got yesterday's meeting after a night with the venue off |
| [B1, D3](B1-D3-orders-dated-by-a-wrong-clock.md) | A gateway that booted with its clock behind misdated every order |
| [B2, D1](B2-D1-a-restore-erased-later-meetings.md) | Restoring the proxy's folder erased every meeting since the backup |
| [B3, D2](B3-D2-one-date-expired-meetings.md) | One wrong date expired every meeting |
| [B4](B4-one-date-expired-the-archive.md) | One wrong date expired a room's whole archive |
| [B5](B5-a-tombstone-reached-the-future.md) | One clock that was ahead erased all future sound |
| [B6, K8](B6-K8-delete-deleted-nothing.md) | `archive delete` said that it had deleted, and had not |
| [B7](B7-a-second-erasure-took-the-others.md) | A second erasure of a talker took the others' speech |
| [B8](B8-hold-from-the-save.md) | Keepers let go of frames as soon as the archive was back |
| [B9](B9-an-export-says-what-is-missing.md) | An export had silence for lost frames, and said nothing |
| [B10](B10-commands-passed-undone-work.md) | Commands exited with 0 though their job was not done |
| [B11, E2](B11-E2-a-full-archive.md) | A full archive could not delete, and one failed write stopped saving for good |
| [B12](B12-keepers-lacked-the-audio.md) | Behind a delay, a frame took over 1 s to reach two keepers |
| [B13, A3](B13-A3-live-frames-in-a-jam.md) | In a jam, live frames are on no disk but the gateway's |
| [B14](B14-own-scrub-cursor.md) | One server that took no writes stopped the scrub of all three |
| [B16](B16-spread-no-other-room.md) | Spreading the archive removed copies of another room |
| [B17](B17-note-the-day-again.md) | A server that had lost its note of a day passed the scrub |
| [B18, H3](B18-H3-a-number-was-given-again.md) | A talker's number went to another person |
| [B19, K4](B19-K4-pages-of-a-silent-server.md) | A meeting that only a silent server had was read as silence |
| [BA1](BA1-a-given-up-close-ended-the-next-meeting.md) | A close that was given up ended the next meeting |
| [BE1](BE1-a-repeated-keep-was-confirmed.md) | A Keep that an Erase had crossed was confirmed by the next proxy |
| [BS1](BS1-a-longer-way-chopped-an-output.md) | An output whose way had grown longer was chopped for minutes |
| [BT1](BT1-a-deaf-leader-heard-itself.md) | A deaf leader heard itself, and so kept its place for 5 s |
| [BT2](BT2-looped-music-was-taken-for-a-repeated-buffer.md) | `micmesh separate` took looped music, or a buzz, for a repeated buffer |
| [BT3](BT3-one-late-input-doubled-a-recorders-microphones.md) | One spoilt file of a series made seven microphones of four |
| [C2, A4](C2-A4-streams-that-a-client-never-named.md) | A resumed client was never sent whole saved streams |
| [C3](C3-announcements-were-cut-short.md) | A full announcement forgot speech, or muted a talker |
| [C4](C4-frames-before-their-link.md) | A successor's frames came before its link |
| [C5](C5-a-takeover-was-too-sure.md) | A takeover repeated over 1 s |
| [C6](C6-gateways-deposed-each-other.md) | Two gateways deposed each other for as long as a room was split |
| [C9](C9-a-term-from-the-future.md) | A clock that was ahead made epochs fall later |
| [C10](C10-a-plan-that-was-never-told.md) | A client without `epoch=` misses a plan that was stored and never told |
| [C11](C11-a-vanished-stream-never-ended.md) | A stream that had vanished never ended |
| [C12](C12-whole-streams-twice.md) | The Python client got whole streams twice |
| [C13](C13-speech-from-an-outage-was-never-fetched.md) | Speech from during an outage was never fetched |
| [C14](C14-a-loop-of-links.md) | `same_talker` links formed a loop |
| [C15](C15-epoch-0-read-the-whole-archive.md) | `epoch=0` read the whole archive before any live frame |
| [C16](C16-a-break-before-the-first-frame.md) | A client that reconnected before its first frame missed speech |
| [C17](C17-sound-that-waits-for-room-time.md) | A node drops sound that has waited over 30 s for room time |
| [CI1](CI1-a-close-that-waited-kept-that-wait.md) | A close kept what was said while it waited for a slow gateway |
| [CI2](CI2-a-reload-looked-like-a-dead-server.md) | A server that reloaded its accounts looked dead, or as if the token were wrong |
| [CI3](CI3-a-gateway-vouched-for-new-servers.md) | After a restore, an old token worked on the word of a gateway |
| [CI4](CI4-a-late-login-looked-like-a-silent-server.md) | A server whose login was a moment late counted as silent |
| [CI5](CI5-a-deletion-passed-over-a-server-that-came-back.md) | `archive delete` succeeded, and left the sound on a server that had just come back |
| [CL1](CL1-a-refused-correction-was-made.md) | A correction that was refused as not saved was made |
| [CL2](CL2-the-rooms-page-kept-words.md) | The room's page kept words that were taken out |
| [CL3](CL3-german-was-read-as-english.md) | `archive export` read a German meeting as English |
| [CL4](CL4-a-search-passed-over-meetings.md) | A search passed over meetings that had no transcript yet, and was whole |
| [CL5](CL5-posting-phones-lose-speech.md) | Phones that use POST lose most speech on slow Wi-Fi |
| [CL6](CL6-an-export-undid-transcribing-again.md) | An export undid Transcribe again |
| [CL7](CL7-the-last-sentence-left-the-phones.md) | The last sentence left the phones at the close |
| [CL8](CL8-a-second-tab-takes-a-posting-phones-place.md) | A second tab takes the place of a phone that uses POST |
| [CL9](CL9-a-paused-proxy-undid-a-correction.md) | A paused proxy undid a later correction |
| [CL10](CL10-four-leads-on-words.md) | Four smaller faults of names, searches and repeats |
| [CN1](CN1-first-words-at-one-phone.md) | The first words of a meeting by phones were in no talker's file |
| [CN2](CN2-a-files-channels-were-taken-to-be-in-step.md) | `micmesh separate` took a file's channels to be in step |
| [CN4](CN4-one-array-gave-no-warning.md) | One array of microphones gave two files for each person, and no warning |
| [CN5](CN5-the-default-feed-had-no-remarks.md) | The default feed of `micmesh rtp` never played a nameless remark |
| [CN8](CN8-the-last-phrase-got-no-final-caption.md) | A meeting's last phrase got no final caption |
| [CN9](CN9-a-quick-phrase-lost-its-end.md) | A quick phrase lost its last words, and the line was called final |
| [CN11](CN11-a-wavs-picture-became-noise.md) | A WAV's cover picture became 3 s of full-scale noise |
| [CN12](CN12-listen-left-out-a-linked-word.md) | `micmesh listen` left out a linked word, and exited with 0 |
| [CO1](CO1-unmarked-late-frames.md) | Frames that had waited between gateway and proxy came unmarked |
| [CS1](CS1-clients-heard-on-after-a-close.md) | Clients heard on after a close, while it waited for a slow gateway |
| [CV1](CV1-the-manuals-ffmpeg-trusted-any-server.md) | The manual's ffmpeg command gave its token to any server |
| [CV2](CV2-a-client-outlived-its-cancellation.md) | A client could outlive its cancellation |
| [CV3](CV3-a-story-hung-after-its-end.md) | A test of a real site hung after its story had ended |
| [CV4](CV4-a-timeout-or-a-failure-swallowed-a-cancellation.md) | A timeout or a failing task could swallow a cancellation |
| [CV5](CV5-a-second-search-forgot-a-doubt.md) | A second search for an erased talker forgot the first one's doubt, and served their speech |
| [D4](D4-expired-sound-stayed-in-memory.md) | An expired meeting's last minute was served without end |
| [D5](D5-guard-the-gateways-port.md) | With no token, anyone could block a mute or crash a gateway |
| [D6, K2, K3, L15](D6-K2-K3-L15-a-missed-mute-was-replayed.md) | A missed mute was replayed and exported |
| [D7](D7-no-nodes-confirmed-a-mute.md) | A mute was confirmed by 0 of 0 nodes |
| [D9](D9-a-recorded-order-switched-microphones-on.md) | A stolen node switched the microphones on with a recorded order |
| [D10](D10-voices-outlived-the-close.md) | Voices outlived the close |
| [D11](D11-rosters-remember-removals.md) | A change to an old roster let a revoked node back in |
| [D12](D12-believe-a-gateway-less.md) | Whoever ran one room's gateway could harm every room |
| [D13](D13-no-meeting-no-history.md) | An `audio` token heard past meetings once the proxy had lost its folder |
| [D14](D14-nodes-kept-a-deleted-meeting.md) | Nodes kept two minutes of a deleted meeting |
| [D15](D15-strangers-work-in-turns.md) | With no token, anyone could make every room 2 s late |
| [DB3](DB3-muted-for-purity.md) | The guard muted a known risk, to keep a stream pure |
| [DN2](DN2-aiohttp-repeated-a-delete.md) | The client said that nothing was done, of a deletion that was |
| [DN3](DN3-one-gateways-cookie.md) | One gateway's cookie shut the proxy out of the others |
| [DN4](DN4-a-hang-up-cancelled-a-stop.md) | A mute was dropped if its sender did not wait |
| [DN8](DN8-a-full-xfs-took-no-stop.md) | A node with a full XFS disk needed 42 tries to write a stop |
| [DQ1](DQ1-many-doubts-stall-a-proxy.md) | A meeting with many doubts kept its proxy busy |
| [DS1](DS1-a-deletion-shrinks.md) | A deletion can shrink, and leave half a second on a keeper |
| [E1](E1-a-tone-is-not-clipping.md) | A tone of 3 s turned the room's filtering off for five minutes |
| [E3, E4](E3-E4-a-network-that-goes-away.md) | A network that went away ended every node, and a new interface left a station deaf |
| [E6](E6-a-folder-that-is-not-ascii.md) | The archive could not start under a folder named Büro |
| [E8](E8-a-late-launcher-and-flaky-tests.md) | A launcher that rejoined late hung, and four tests failed on a busy machine |
| [E9](E9-another-scale.md) | `Pipeline` found nobody in 16-bit values held as floats |
| [E10](E10-an-empty-key.md) | A first start on a full disk spoiled every later start |
| [E11](E11-nearly-16-khz.md) | Sound at nearly 16 kHz was dated seconds wrongly |
| [E12](E12-a-paused-node-exits.md) | A node that was paused for over 5 s could exit when it resumed |
| [E13](E13-seconds-of-sound.md) | `sound_s` was twice the truth, and a `.raw` file gave a traceback |
| [E14](E14-no-signal-no-way-back.md) | After a jam, a small room stayed degraded for good |
| [E15](E15-a-full-scratch-disk.md) | A full `TMPDIR` ended `micmesh separate` with a bus error |
| [ED1](ED1-slow-wifi-left-every-phone-out.md) | Slow Wi-Fi moved the dates of every phone, and then left them all out |
| [ED5](ED5-joined-wavs.md) | The inner headers of joined WAVs were read as sound |
| [ED6](ED6-split-files.md) | Devices that split their files gave false talkers |
| [ED7](ED7-small-drops.md) | Many small drops on two devices ruined a separation |
| [ED8](ED8-false-gaps.md) | Steps in time stamps put silence into whole sound |
| [ED9](ED9-a-wrong-rate.md) | Files with a wrong rate gave the meeting twice |
| [ED10](ED10-the-doctor-fails-healthy-phones.md) | The doctor fails healthy phones before a meeting |
| [ES1](ES1-a-talker-who-came-as-the-gateway-fell-silent.md) | A talker who came as the gateway fell silent could be in no stream |
| [ES2](ES2-a-leader-learned-late-of-an-unheard-takeover.md) | A leader learned late of a takeover that it had not heard, and over 1 s was repeated |
| [F1](F1-a-successor-judged-by-its-fallbacks.md) | The checkers gave a successor to the wrong talker |
| [F2](F2-a-head-in-doubt-muted.md) | The guard muted frames that it knew to be risky |
| [F3](F3-an-unheard-double-stayed.md) | A double that no head had reported on stayed for ever |
| [F6](F6-a-passthrough-can-miss.md) | A passthrough can miss the 1 dB promise |
| [FA1](FA1-a-restore-switched-the-microphones-on.md) | A restored backup switched the microphones on |
| [FA2](FA2-a-slow-server-was-needed.md) | A slow server was left out, though its store was needed |
| [FA3](FA3-lost-corrections-stop-other-meetings.md) | A refused hour of texts stopped other meetings' erasures, and the search |
| [FA4](FA4-emptied-stores-say-no-audio.md) | Two stores that had lost their sound said that there was none |
| [FO1](FO1-an-unmute-outlasts-a-later-mute.md) | An unmute that waits undoes a later, confirmed mute |
| [FO2](FO2-a-needless-unmute-cuts-the-sound.md) | An unmute of a room that listens cuts a hole in its sound |
| [FO3](FO3-a-second-erasure-takes-a-kept-stream.md) | A second erasure destroys a stream that a person has kept |
| [FO4](FO4-a-revocation-misses-the-gateways-side.md) | A confirmed revocation does not hold on the gateway's side of a cut |
| [FO5](FO5-a-restart-mutes-the-next-meeting.md) | A cut-off proxy that restarts mutes the next meeting |
| [FS1](FS1-historys-saved-waited.md) | History's `saved` waited for keepers that were switched off |
| [FS2](FS2-an-idle-rooms-wrong-date-stayed.md) | A date that was ahead in an idle room outlasted its mending |
| [FS3](FS3-a-connections-first-frames.md) | A connection's first frames can come late and unmarked |
| [FW1](FW1-good-files-are-sped-up.md) | `separate` sped up good files to match those with a wrong rate |
| [FW2](FW2-an-absent-phone-is-let-back-in.md) | A phone that was carried out is used again when another phone stops |
| [FW3](FW3-joined-wavs-with-no-size.md) | Joined WAVs that state no size were noise after the join |
| [FW4](FW4-no-one-becomes-a-surname.md) | A word list turns "No one" into a surname |
| [G1, A10](G1-A10-where-the-talker-was.md) | Old sound was fetched from where the talker is now |
| [G4](G4-the-past-was-misdated.md) | A gateway that had been away misdated the past |
| [G5](G5-old-blocks-cut-again.md) | A node that was long paused gave sound of the wrong moment |
| [G6](G6-card-delays-and-power-cuts.md) | Late cards lost their delays in a power cut |
| [G7](G7-a-click-in-an-early-copy.md) | A frame that was sent ahead could end in a click |
| [G9](G9-false-alarms-of-the-checker.md) | The checker failed frames that were right |
| [G11](G11-the-rate-of-room-time.md) | Room time's rate ran away while masters kept dying |
| [GA1](GA1-an-erasure-takes-a-missing-objects-bystanders.md) | Erasing a talker destroys everybody's speech in an object that could be restored |
| [GA2](GA2-a-half-refilled-room-passes-verify.md) | A dropped room that is only partly refilled passes another room's `verify` |
| [GA3](GA3-an-unread-store-passes-for-empty.md) | A restored venue whose store is away says that it has no meetings |
| [GA4](GA4-a-store-under-another-token-passes-for-read.md) | A backup that is restored under another archive token brings revoked tokens back |
| [GA5](GA5-lost-sound-is-served-as-silence.md) | A clip of lost sound is silence, and transcribing it again gives up its lines |
| [GA6](GA6-a-backup-across-a-close-is-called-whole.md) | A backup that runs across a close restores the meeting without its sound, and nothing says so |
| [GF1](GF1-two-groups-events-with-no-frame-between.md) | Two `groups` events could go out with no frame between them |
| [GO1](GO1-a-doubt-plays-an-erased-talker.md) | A doubt's clip played an erased talker |
| [GO2](GO2-a-paused-proxy-serves-a-revoked-token.md) | A paused proxy went on giving a revoked token live sound |
| [GO3](GO3-another-room-vouches-for-a-code.md) | Another room's gateway vouched for an old code |
| [GO4](GO4-no-such-meeting-by-the-archive.md) | A proxy that reached only the archive said that an open meeting did not exist |
| [GO5](GO5-a-room-that-was-not-given.md) | A proxy confirmed `--private` in a room whose gateway it had not been given |
| [GP1](GP1-a-backlog-from-another-room.md) | A phone that is carried out during an outage brings the other room's sound |
| [GP2](GP2-most-phones-leave-and-the-meeting-is-lost.md) | When most phones are carried out, the rest of the meeting is lost |
| [GP3](GP3-drops-in-an-outage-leak-a-mute.md) | A phone that drops samples in an outage sends the start of a mute |
| [GQ1](GQ1-two-groups-with-no-frame-between.md) | Two `groups` could go out with no frame between them |
| [GS1, GS2](GS1-GS2-two-needless-waits.md) | With most nodes off, a room waited ten minutes for nothing |
| [GS3](GS3-a-restart-forgot-the-split.md) | A gateway that started again during a split forgot that it was on the smaller side |
| [GS5](GS5-an-unmute-that-started-nothing.md) | An unmute was confirmed while no gateway could start the nodes |
| [GV1](GV1-an-export-moved-words-to-the-neighbour.md) | An export cut a talker's words out of her file |
| [GV2](GV2-a-second-search-doubted-the-meeting.md) | A second proxy's search withheld the rest of the meeting |
| [GV3](GV3-a-guessed-talkers-remarks-survived.md) | A guessed talker's nameless remarks outlived her erasure |
| [GV4](GV4-an-erasure-split-a-bystander.md) | An erasure split a bystander into two talkers |
| [GV5](GV5-a-doubted-remark-was-served.md) | A doubted remark was served in another's stream |
| [GW1](GW1-one-meetings-generation-reached-others.md) | Transcribing one meeting again gave up the other meetings' lines |
| [GW2](GW2-a-poster-kept-erased-lines.md) | A poster's page kept a closed meeting's lines after an erasure |
| [GW4](GW4-a-failed-correction-beat-a-later-one.md) | A correction that failed twice beat a later one |
| [GW5](GW5-takes-were-joined-across-a-break.md) | `separate` joined short takes across a break |
| [H1](H1-outage-words-under-wrong-names.md) | What was said in an outage was repeated under other people's names |
| [H4](H4-a-guessed-link-erased-a-talker.md) | A guessed link overruled a name, or erased another person |
| [H5, E5](H5-E5-a-knock-stopped-captions.md) | One knock took a talker out of the captions for minutes |
| [H6](H6-everybody-under-one-name.md) | A room that could not be separated went under one person's name |
| [H7](H7-names-lost-with-a-late-gateway.md) | Names were lost if the gateway came back after the nodes |
| [H8](H8-the-pages-transcript-repeats.md) | The page's transcript had a takeover's repeat twice |
| [H9](H9-listen-stops-at-a-plain-link.md) | `micmesh listen` stopped at a plain link, and exited with 0 |
| [H10](H10-only-one-link-of-a-stream.md) | The proxy heard only one link of each stream |
| [H11](H11-a-link-with-no-voice.md) | Two streams were linked with no voice heard |
| [H12](H12-an-export-ran-out-of-files.md) | A long export ran out of open files |
| [H13](H13-two-names-in-one-file.md) | Two names shared one file of an export |
| [H100](H100-a-questioner-took-the-presenters-track.md) | A questioner in the front row took the presenter's track, and had no stream |
| [H101](H101-staggered-starts-spoiled-the-rehearsal.md) | Recordings that started at different times gained a decibel less in `separate` |
| [H102](H102-a-stand-in-head-made-a-stranger.md) | A head that stood in made a stranger of its talker |
| [H104](H104-a-talker-recalled-twice-crashed-the-coordinator.md) | A talker who was recalled twice crashed the coordinator |
| [H105](H105-a-moments-stranger-waited-for-good.md) | A presenter sounded like a stranger for 3 s, and that stream then waited in silence |
| [HO1](HO1-a-standing-close-of-a-muted-meeting.md) | A close that stood did not close a muted meeting |
| [HO3](HO3-a-store-copied-from-a-living-one.md) | A store that is copied from a living server's hides that one's loss |
| [HO4](HO4-a-standby-starts-nodes-beyond-a-split.md) | A standby started nodes beyond a split, and the leader's side refused a mute |
| [HO5](HO5-an-older-unmute-after-a-confirmed-stop.md) | An older unmute switched nodes on after a confirmed stop |
| [HR1](HR1-a-host-advised-an-option-that-it-lacks.md) | A host advised an option that it lacks |
| [HS1](HS1-the-last-phone-is-blanked-for-good.md) | If only one phone came back from an outage, the room stayed deaf |
| [HS2](HS2-held-sound-dies-with-the-bridge.md) | Sound that waits for another phone is lost if the bridge dies |
| [HS3](HS3-the-mix-repeated-words.md) | The mix repeated scraps of a talker's words, 5 s later and 10 dB too loud |
| [HS4](HS4-a-new-bridge-waited-for-phones-that-had-left.md) | After a restart of the bridge, the room was 105 s late if half of its phones had left |
| [I1](I1-silence-after-a-split.md) | After a split, clients fell silent and history hid saved frames |
| [I2](I2-a-stale-standby-switched-microphones-on.md) | A stale standby switched the microphones on after a confirmed close |
| [I3](I3-a-slow-name-stops-everything.md) | One slow host name shut out all clients, and stopped saving |
| [I4](I4-a-split-room-kept-a-mute.md) | What the other side of a split room saved of a mute stayed in the archive |
| [I5, J4](I5-J4-a-gateway-that-lost-power.md) | A client that cannot ping waited for ever on a gateway that had lost power |
| [I6](I6-no-mute-through-the-standby.md) | A room could not be muted, though the proxy reached its standby |
| [I7](I7-hopping-between-two-gateways.md) | After a split, an export hopped between two microphones |
| [I8](I8-erased-frames-are-not-unsaved.md) | After a missed mute, the alarm that saving is behind never cleared |
| [I9](I9-back-to-a-lower-term.md) | Epochs fell when the proxy went back to an older leader |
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
| [KD1](KD1-the-room-track-dropped-a-nodes-last-frames.md) | The room track dropped frames that only one node had |
| [KD2](KD2-a-stream-waited-for-sound-that-nobody-had.md) | A stream waited 3 s at each hole that every node had denied |
| [KN2](KN2-a-new-code-was-refused.md) | A captions link was refused in a meeting's first half second |
| [KN3](KN3-a-phone-sends-a-second-of-a-mute.md) | A phone that misses a mute sends a second of it |
| [KN4, KN5, WK2](KN4-a-meeting-that-only-one-proxy-knew.md) | An opening that only a cut-off proxy had |
| [KN7, WK21](KN7-a-gateways-secrets-destroy-its-room.md) | A gateway's secrets can destroy its room's saved sound |
| [KN9](KN9-no-live-sound-during-a-search.md) | A client that resumes while an erasure waits gets no live sound |
| [KN10, WK34](KN10-a-search-waits-for-a-dead-server.md) | An erased talker stayed on the disks while one server stayed dead |
| [KN11](KN11-a-saved-after-a-gap.md) | A client got `saved` for frames that it had had a gap for |
| [KN15](KN15-a-close-as-the-clocks-go-back.md) | A close in the moment after the clocks were put back was dated ahead |
| [KN19](KN19-speech-missing-after-faults.md) | Some speech was in no stream after several faults |
| [KN20](KN20-frames-with-no-copy-for-seconds.md) | Frames that left in a jam had no copy seconds later |
| [KN22](KN22-a-narrow-link-gave-no-large-answer.md) | A narrow link never gave a large answer |
| [KN23](KN23-a-bare-from-missed-saved.md) | A client that resumed with `from=` alone missed a dead gateway's `saved` |
| [KN24](KN24-a-plan-that-was-told-late.md) | A resume skipped a plan that the archive had been slow to confirm |
| [KN25](KN25-unmarked-frames-after-a-resume.md) | Frames reached a client that had just resumed late and unmarked |
| [KN26](KN26-a-client-waited-while-others-were-served.md) | A client got nothing for 17 to 29 s while others were served |
| [KN27](KN27-a-booted-node-leads-too-soon.md) | A node that has just booted can lead with an old epoch |
| [KN30](KN30-a-short-remark-escaped-an-erasure.md) | A remark of under 2 s over the loudspeakers escaped its talker's erasure |
| [KN34](KN34-followers-told-of-a-halt-too-late.md) | Followers told a halted time master too late |
| [KN38](KN38-the-browsers-benchmark-misjudged-its-frames.md) | The benchmark with browsers misjudged its frames |
| [KN41](KN41-a-pause-before-the-pipe-was-open.md) | A node that was paused before it had opened its pipe exited |
| [KN42](KN42-separate-finds-a-talker-too-many.md) | `separate` can find one talker too many |
| [KN43](KN43-an-offset-clicked.md) | A recorder's offset clicked at the ends of `separate`'s sound |
| [KN44](KN44-a-closed-demo-reported-losses.md) | After a close, the demo's report counted the rest as lost |
| [KN49](KN49-an-archive-of-0-2-seemed-empty.md) | An archive of 0.2 passed for an empty one |
| [KN51](KN51-an-old-journal-was-taken-over-again.md) | A gateway with an old journal took a closed meeting's streams over again |
| [KN54](KN54-fresh-stories-failed.md) | One fresh story in 200 to 700 failed, so any change could turn a pinned one |
| [KN55](KN55-tests-skipped-in-silence.md) | CI skipped tests in silence |
| [KU1](KU1-erasing-a-remark-destroyed-its-talker.md) | Erasing a linked remark by its id destroyed the talker to whom the room had linked it |
| [KU2](KU2-later-speech-stayed-served.md) | What an erased talker had said since stayed served when a remark that was linked to them was erased |
| [KU9](KU9-an-old-command-advises-emptying-a-server.md) | An older `micmesh archive` advises emptying a server of a newer format |
| [KU11](KU11-a-runs-copy-was-whole-with-holes.md) | The export of a run's copy was whole with holes in its room track |
| [KU13](KU13-a-leader-that-no-proxy-reaches.md) | A leader that no proxy reaches is not replaced |
| [L2](L2-late-senders-taken-for-a-queue.md) | A room stayed at congestion level 5 after an overload |
| [L3](L3-a-server-takes-all-memory.md) | One flipped bit made an archive server take all memory |
| [L4](L4-decoded-again.md) | A rescued frame that was decoded again could fail a whole export |
| [L5](L5-an-idle-rooms-time-went-back.md) | An idle room's time could go back after a blackout |
| [L7](L7-the-survey-of-a-large-room.md) | The survey of sound cards held up a large room's coordinator |
| [L8](L8-false-rot-after-an-erasure.md) | An erasure raised the alarm that a disk was damaged |
| [L9](L9-a-new-meeting-got-the-last-ones-talkers.md) | A meeting that opened while the gateway was away got the last meeting's talkers |
| [L10](L10-a-frozen-recogniser.md) | A frozen recogniser was not noticed, and captions waited for a dead archive |
| [L13](L13-what-the-checkers-did-not-see.md) | The checkers were blind to lost speech and to splits |
| [LM2](LM2-shedding-raised-no-alarm.md) | A room that shed senders raised no alarm |
| [LM3](LM3-transcribed-twice-at-once.md) | An export and a page each transcribed the same meeting |
| [LM4](LM4-a-plain-run-kept-no-captions.md) | A plain run of the lab kept no captions |
| [LM5](LM5-the-venues-manual-failed.md) | The manual for a venue failed if followed in order |
| [LM6](LM6-a-closed-pipe-gave-a-traceback.md) | A command whose reader had gone ended in a traceback |
| [LM7](LM7-tls-errors-on-busy-cores.md) | Busy proxies logged fatal errors of TLS that were none |
| [LM8](LM8-speakers-with-no-line.md) | An export listed speakers who had said nothing |
| [LS1](LS1-sound-beside-a-deleted-stream-stayed-withheld.md) | Sound that was withheld beside a deleted stream could never be settled |
| [LT1](LT1-a-mute-waited-for-the-disk.md) | A mute waited for the proxy's disk, and the sound of that wait was kept |
| [LT3](LT3-a-full-log-is-called-a-failing-disk.md) | A log at its cap is called a failing disk |
| [M1](M1-an-erasure-after-an-outage-took-everyone.md) | Erasing a talker just after an outage took everyone's unsaved speech |
| [M10](M10-a-verdict-took-another-meeting.md) | `settle --erase` destroyed more than the person had decided |
| [M11](M11-only-a-hundred-were-withheld.md) | Of over 100 spans to withhold, the oldest were served |
| [M12](M12-an-upgrade-expired-a-room-that-was-behind.md) | An upgrade expired the meetings of a room whose clock had been behind |
| [M13](M13-an-old-tombstone-took-the-future.md) | An old tombstone of the whole room still took its future |
| [M14](M14-archive-delete-left-sound.md) | `archive delete` left sound that it had been told to delete |
| [M15](M15-a-restored-meeting-swallowed-the-next.md) | With the proxy's date behind, a restored meeting took in the next one |
| [M30](M30-an-erasure-given-again.md) | An erasure that was given again destroyed a stream that nobody had named |
| [M31](M31-clocks-that-leap-together.md) | Clocks that were set on together expired a meeting that had just closed |
| [M32](M32-a-forgotten-meeting-that-went-on.md) | After a restore, what was said in a forgotten meeting was erased as a missed stop |
| [M50](M50-withheld-for-good-after-a-restart.md) | A meeting that a wrong date had withheld stayed withheld |
| [M51](M51-a-new-gateway-served-deleted-sound.md) | A new gateway served deleted sound that keepers handed over |
| [M52](M52-withheld-sound-could-not-be-deleted.md) | `archive delete` refused sound that the dates withheld |
| [M53](M53-hours-that-only-the-dates-ended.md) | Hours that only the dates had ended destroyed what was said next |
| [M54](M54-a-stop-by-a-clock-that-had-stepped.md) | A missed close took the meeting itself, whose clock had been set on unseen |
| [M55](M55-a-deletion-answered-before-the-gateway-knew.md) | A deletion was answered before the gateway had been told |
| [M56](M56-a-search-took-withheld-sound-for-speech.md) | Erasing a talker took a whole meeting that the dates withheld |
| [M70](M70-an-unseen-step-dates-sound-into-the-next-meeting.md) | An unseen step of the clock dated one meeting's sound into the next, which destroyed it |
| [M71](M71-a-register-deletes-another-rooms-meeting.md) | One room's register deleted a meeting of another room |
| [M72](M72-the-count-leaps-when-a-server-returns.md) | The room's count leapt when a server came back, and dates then destroyed new sound |
| [M73](M73-a-short-retention-withholds-new-sound.md) | A short retention withheld new sound that was dated a little behind |
| [N1](N1-inherited-frames-were-never-copied.md) | While the archive was away, inherited frames were never copied again |
| [N2, N4](N2-a-gateway-that-is-heard-but-deaf.md) | A talker who came and went while the gateway was heard but deaf was in no stream |
| [N3](N3-first-words-in-an-outage.md) | A stream that began and ended in an outage lacked its first words |
| [N5](N5-a-stall-after-a-close.md) | After a mute or a close, 6 s without progress lost all the sound that was yet to be fetched |
| [N6](N6-a-stream-with-no-takeover-judged-by-its-fallbacks.md) | The audit gave a stream with no takeover to the wrong talker, by its fallbacks |
| [N7](N7-only-forty-ended-streams.md) | Of the streams that came and went in a long outage, only the last 40 were fetched |
| [N8](N8-a-talker-beyond-the-gateways-last-nodes.md) | Whoever came and went beyond the gateway's last few nodes was in no stream |
| [N9](N9-a-reset-crashed-the-gateway.md) | A reset of its connection to an archive server could crash the gateway |
| [N10](N10-an-older-plan-just-after-joining.md) | A client that resumed without `epoch=` just after joining was taken back to an older plan |
| [N20, N43](N20-a-transcript-from-an-outage-is-called-whole.md) | A transcript or an export that was asked for in a gateway's outage was called whole |
| [N21](N21-anybodys-words-in-a-talkers-lane.md) | The room's page showed words that may be anybody's under a talker's name |
| [N22](N22-erased-words-stay-with-captions-off.md) | Erased words stayed on the room's page if its captions had been switched off |
| [N23](N23-a-step-of-the-proxys-clock-moves-a-tokens-past.md) | A step of the proxy's clock let a token hear the past, or silenced it |
| [N24](N24-the-last-words-in-the-next-meeting.md) | The next meeting's attendees were shown the last words of the one before |
| [N25](N25-a-stray-made-recordings-pass-for-in-step.md) | One broken microphone made unsynchronised recordings pass for being in step |
| [N26](N26-a-deleted-streams-captions-stay-after-a-takeover.md) | After a takeover, a deleted stream's words stayed in the captions |
| [N27](N27-clients-gave-up-at-a-429.md) | Clients that shared a token gave up for good after a break in the network |
| [N28](N28-talkers-out-of-order.md) | `micmesh.separate` put first whoever spoke last |
| [N29](N29-streams-of-an-outage-had-no-talker.md) | Streams of an outage had no talker if the room had been muted and unmuted meanwhile |
| [N30](N30-an-empty-phrase.md) | Transcripts called a plugged-in recogniser with no samples |
| [N31, N32](N31-N32-hiss-made-a-room-inseparable.md) | Minutes of silence made a room inseparable |
| [N40](N40-a-deletion-given-again.md) | A deletion that was given again destroyed the next span too |
| [N41](N41-another-archives-folder.md) | Another archive's folder brought its deletions along |
| [N42, N68](N42-a-proxy-that-was-replaced.md) | A proxy that had been replaced destroyed its replacement's meeting |
| [N44](N44-expired-sound-came-back.md) | Expired sound came back from the keepers once the retention was set longer |
| [N45](N45-an-approval-revoked-the-others.md) | An approval on a replaced gateway revoked the nodes that were off |
| [N46](N46-a-restore-undoes-an-erasure.md) | A restored folder gave an erased talker their name and a withheld stream back |
| [N47](N47-a-verdict-timed-out.md) | `meeting settle --erase` said that it could not reach micmesh, while it destroyed the sound |
| [N48](N48-a-doubt-after-the-close.md) | A doubt after a meeting's close refused all its exports, and another meeting's streams became its talkers |
| [N60](N60-a-restart-forgets-that-a-stop-was-reckoned.md) | A restarted proxy forgot that it had only reckoned a stop's time, and destroyed the sound before it |
| [N61](N61-erased-in-an-outage.md) | A talker who was erased in an outage was sent to clients as the gateway caught up |
| [N62, N66](N62-a-tombstone-on-a-silent-server.md) | A deleted meeting was served while the only server with its tombstone was off |
| [N63](N63-retain-goes-by-the-archivists-date.md) | `archive retain` destroyed sound without `--yes` if the archivist's date was early |
| [N64](N64-the-first-second-of-a-doubted-mute.md) | The first second of a missed mute was kept and served, if the room's clock then stepped |
| [N65](N65-released-sound-stayed-a-gap.md) | Sound that was withheld and released stayed a gap in the gateway's memory |
| [N67](N67-an-erasure-while-the-radio-is-out.md) | Erasing a talker while the gateway heard no node took everybody's speech of the outage |
| [N69](N69-a-deletion-beside-anothers-doubt.md) | A deletion was called done while a step of the clock had dated the meeting's sound into the next |
| [N100](N100-a-deletion-that-every-server-lacks.md) | The proxy dropped a deletion once three servers answered, though none had its tombstone |
| [N102](N102-a-retention-beside-a-silent-server.md) | `archive retain` destroyed sound without `--yes` if only a silent server had it |
| [N104](N104-a-deletion-hung-on-full-disks.md) | `archive delete` was silent for minutes while another program kept all three disks full |
| [N115](N115-hours-that-ran-out-at-a-replaced-proxy.md) | A replaced proxy whose meeting's hours ran out destroyed its replacement's meeting |
| [N116, N118](N116-a-suspected-streams-successor.md) | After a restore, the successor of an erased talker's stream was served |
| [N117](N117-a-late-frame-stopped-the-present.md) | One late frame stopped all live sound while an erasure waited for the archive |
| [N132](N132-a-token-from-before-the-gateway-answered.md) | A token that the proxy made before its gateway had answered could still hear the past |
| [N133](N133-the-audit-excused-too-much.md) | The audit excused a stream with no takeover, which the promise does not |
| [N145](N145-a-restart-while-ended-streams-wait.md) | A restart of the gateway, as it began to catch up, lost the ended streams that it had not begun |
| [N146](N146-stays-after-a-rolling-reboot.md) | After a rolling reboot in an outage, speech was saved from a far microphone |
| [N147](N147-a-restart-as-a-partition-ends.md) | A gateway that restarted as a short partition ended forgot who had spoken beyond its few nodes |
| [N160](N160-an-adopted-meeting-was-given-an-end.md) | A replaced proxy that adopted its replacement's open meeting destroyed the rest of it |
| [N162](N162-a-waiting-token-was-dated-by-a-guess.md) | A token of unknown date heard the past if its client was waiting when the gateway first answered |
| [N163](N163-hours-that-ran-out-with-no-witness.md) | A replaced proxy that got the archive back first destroyed a meeting that no register had |
| [N175](N175-prompt-cards-taken-for-late.md) | An attempt at G10 took prompt cards in a hall for late ones |
| [N176](N176-a-plain-hall-is-taken-for-late-cards.md) | A large hall of prompt cards is sometimes taken for one of late cards |
| [N190](N190-an-absent-node-was-taken-for-a-dropout.md) | A node that had been off for over a minute was taken for a microphone that drops out |
| [N200](N200-a-takeover-with-no-frames-was-forgotten.md) | A takeover with no frames was forgotten, and the stream was taken over a second time |
| [N201](N201-an-erasure-told-a-second-late.md) | An erasure that had to wait reached the gateway up to a second after its answer |
| [N202](N202-a-sick-server-restarts-the-survey.md) | One server whose writes timed out kept a new gateway from rescuing frames |
| [N203](N203-a-retired-keeper-was-never-missed.md) | A `saved` that waited behind a hole named a keeper that had been wiped 6 s before |
| [N220](N220-captions-waited-on-a-live-connection.md) | Captions stopped until the archive was back, and said that all was well |
| [N221](N221-saved-for-frames-that-were-withheld.md) | A client with an `audio` token got `saved` for frames that it never had, at each reconnection |
| [N222](N222-plain-pcm-gave-404-at-a-takeover.md) | Plain PCM said that a stream was gone while its talker went on |
| [N223](N223-tls-cut-off-the-close-code.md) | With TLS, a very slow client never got its close code |
| [N224](N224-captions-across-a-restart-of-the-proxy.md) | A restart of the proxy wiped the phones' captions, and skips some phrases |
| [N225](N225-listen-hung-across-two-meetings.md) | With an `audio` token, `listen` and captions hung if the next meeting opened in a gateway's outage |
| [N240](N240-one-stream-took-an-outage.md) | Deleting one old stream destroyed the speech that the gateway had yet to fetch |
| [N241](N241-an-open-meetings-export-was-called-whole.md) | An export of an open meeting was called whole while its gateway was away |
| [N242](N242-a-scrub-of-two-made-them-sure.md) | `archive scrub` of two servers made them vouch for the third |
| [N243](N243-an-upgraded-room-recorded-nothing.md) | An upgraded room recorded nothing |
| [N260](N260-a-fresh-client-waited-for-a-search.md) | A fresh client got no sound while an erasure waited for the archive |
| [N261](N261-an-unsure-gap-with-the-archive-up.md) | Late frames became an unsure gap though the archive was up |
| [N262](N262-stale-history-after-a-search.md) | A resuming client got erased sound from pages that had been read too early |
| [N270](N270-a-slow-backlog-passed-for-new-sound.md) | A backlog that cleared slowly passed for new sound |
| [N271](N271-back-in-the-middle-of-speech.md) | A node that came back while its talker spoke was taken for a microphone that drops out |
| [N280](N280-a-restart-hid-the-other-proxy.md) | A gateway's restart hid that another proxy had held a meeting |
| [N281](N281-a-span-of-a-lagging-stream.md) | The deletion of a span of a stream that lagged was called done |
| [N282](N282-a-missed-close-and-a-restore.md) | What was said after a missed close was served, if the folder was restored from before that close |
| [N290](N290-a-phone-kept-deleted-captions.md) | A phone that had been away kept deleted captions after a restart of the proxy |
| [N291](N291-two-judges-of-whose-a-stream-is.md) | The audit and `micmesh check` differ on whose a nearly silent stream is |
| [N292](N292-faint-frames-went-out-undegraded.md) | A faint room's plain frames went out undegraded, and broke the 1 dB promise |
| [N293](N293-the-codec-spoils-a-very-clean-microphone.md) | The codec spoils the plain frames of a very clean microphone |
| [N300](N300-a-search-lapsed-and-let-the-voice-out.md) | A held-up proxy let a waiting client hear an erased talker |
| [N301](N301-kept-up-clients-waited-after-a-standby.md) | Clients that had kept up got no sound if a talker was erased during a standby's takeover |
| [N310, N311](N310-N311-the-only-trace-of-another-proxy.md) | A gateway kept one revision, and so lost the trace of another proxy's meeting |
| [N320](N320-an-unread-board-missed-a-deletion.md) | A proxy that no phone had read missed a deletion |
| [N330](N330-rescue-waits-longer-in-an-old-meeting.md) | After a takeover, the last frames wait the longer for `saved` the older the meeting is |
| [N340, N341](N340-N341-two-more-ways-to-lose-that-trace.md) | A replaced proxy destroyed another's meeting in two more orders of the same faults |
| [N342](N342-a-refusal-blamed-the-gateway.md) | A deletion that waited for the nodes blamed the gateway |
| [N350](N350-a-false-doubt-in-the-first-meeting.md) | A meeting that was opened before the nodes were on could not be deleted whole |
| [N351](N351-four-mutes-push-out-the-trace.md) | Four mutes pushed out the trace of another proxy's meeting |
| [N400](N400-too-many-streams-stopped-all-saving.md) | With 256 unsaved streams a gateway never saved again |
| [N401](N401-a-narrow-link-never-caught-up.md) | Over a narrow link, saving never caught up after an outage |
| [N402](N402-an-old-takeover-came-after-its-frames.md) | An old takeover's link came after its stream's frames |
| [N403](N403-saved-events-of-streams-that-were-left-out.md) | The Python client never got the `saved` of streams that it had left out |
| [N404](N404-a-resuming-client-chased-the-catch-up.md) | After a long outage, a resuming client was not live for 40 s |
| [N420](N420-listen-stopped-at-a-link-by-voice.md) | `micmesh listen` stopped at a link by voice, and exited with 0 |
| [N421](N421-a-paused-attendees-server.md) | A paused attendees' server was not replaced |
| [N422](N422-a-paused-transcript-held-up-all-others.md) | One paused transcript held up all the others |
| [N423](N423-a-false-recogniser-failed.md) | The captions said that their recogniser had failed, long after a gateway was back |
| [N440](N440-a-retired-room-ended-the-proxy.md) | An erasure in a retired room ended the proxy at every start |
| [N441](N441-a-retired-rooms-open-meeting.md) | A meeting that is open when its room is retired never expires |
| [N442](N442-a-host-stranded-a-copy.md) | `micmesh host` left a copy of the archive where no erasure reached it |
| [N443](N443-a-node-that-is-moved-while-off.md) | A node that was moved while it was off never joined a room on another network |
| [N444](N444-an-export-read-on-into-the-next-meeting.md) | The export of an open meeting read on into the next one |
| [N445](N445-an-export-outlived-archive-delete.md) | An export that was being made still had sound that `archive delete` had deleted |
| [N446](N446-beginning-anew-left-the-last-minutes.md) | The documented way to begin a room anew left its last minutes, and their date |
| [N447](N447-the-host-died-with-its-terminal.md) | `micmesh host` died when a part exited, if its terminal or its logs were gone |
| [N448](N448-an-export-left-a-stub.md) | An interrupted `micmesh meeting export` left a stub under its final name |
| [N449](N449-an-idle-room-never-caught-up.md) | A room that was ahead was not mended by staying idle, as the documents said |
| [N460](N460-one-silent-server-held-up-a-second-erasure.md) | One silent server held up an erasure whose span had no sound |
| [N461](N461-a-meeting-opened-before-the-gateway.md) | A meeting that was opened before the gateway was on could not be deleted whole |
| [N462](N462-never-set-on-without-the-archive.md) | A gateway that was behind and reached no archive was never set on, so its room stayed deaf |
| [N463](N463-a-listed-stream-in-doubt.md) | A blind span forgot a stream that its meeting had listed |
| [N470](N470-a-busy-link-was-taken-for-silence.md) | Over a link that was narrow both ways, a restart of the gateway stopped all saving |
| [N472](N472-a-second-restart-wiped-the-phones.md) | After a restart with the archive away, the next restart wiped the phones' lines |
| [N490](N490-a-restore-forgot-the-hosts.md) | A restored first machine forgot the other hosts, if it had been tried before |
| [N500](N500-a-backup-outbid-a-close-after-a-power-cut.md) | After a power cut, a backup still switched the microphones on after a close |
| [N501](N501-the-survey-crowds-out-saving.md) | On a narrow link, a new gateway's survey crowds out saving |
| [N510](N510-a-clip-outlived-its-erasure.md) | A clip that was being downloaded arrived whole after its talker's erasure |
| [N520](N520-a-plan-went-back-at-a-second-resume.md) | A client without `epoch=` got an older plan at its second resume |
| [ND4](ND4-a-stop-in-an-open-meeting-loses-sound.md) | Ctrl-C in an open meeting loses its last seconds, and on a full disk far more |
| [ND5](ND5-a-stop-that-does-not-wait.md) | A host takes no answer for "saved", and stops |
| [ND6](ND6-a-wired-desk-stood-for-the-room.md) | A wired desk stood for the room while every microphone was cut off |
| [ND7](ND7-a-lone-node-had-seen-everything.md) | A node that was alone said that it had seen no speech |
| [ND8](ND8-a-later-meeting-ended-the-wait.md) | Saving a later meeting gave up an earlier one's speech |
| [ND9](ND9-a-successor-did-not-wait-in-the-next-meeting.md) | A restarted gateway did not wait for the microphones in the next meeting |
| [ND11](ND11-a-desk-stood-in-for-the-floor.md) | After 45 s of an outage, a mixing desk stood in for the floor |
| [NS1](NS1-a-full-disk-undid-a-stop.md) | On a full disk, a restart of the host undid a mute or a close |
| [NS3](NS3-a-close-after-a-boot-put-earlier-sound-in-doubt.md) | A close just after a boot put earlier sound in doubt |
| [NS5](NS5-a-host-that-is-stopped-just-after-a-close.md) | A host that is stopped just after a close leaves a gap in that meeting |
| [O1](O1-an-empty-signal-ended-a-head.md) | An empty signal ended a head |
| [O2](O2-a-stop-that-was-dated-anew.md) | A restored proxy erased the last frames of a meeting that it stopped by itself |
| [O40](O40-an-expiry-takes-new-sound-by-its-date.md) | The room's retention erased new sound that had an old date |
| [O41](O41-keepers-bring-back-expired-sound.md) | Keepers that had been off brought back sound that had expired |
| [O42, N103](O42-new-sound-under-an-old-deletion.md) | New sound with an old date falls under an old deletion |
| [O60](O60-full-servers-keep-both-copies.md) | Full servers kept the old copies beside the erased ones, and could not finish erasing |
| [O61](O61-the-recorder-gave-up-on-a-busy-machine.md) | The lab's recorder crashed if an overloaded machine held up its first connection |
| [O62](O62-a-stream-deleted-before-its-search.md) | An erased talker stays in the others' streams if their own stream is deleted first |
| [O63](O63-expired-sound-with-no-alarm.md) | Expired sound was kept with no alarm |
| [O70](O70-a-missed-mute-outlived-a-restore.md) | What was said in a missed mute could be exported, if its erasure went with the proxy's folder |
| [O71](O71-a-term-that-expired-unnoted.md) | After O40's fix, keepers were not told of every term whose sound had expired |
| [O72](O72-an-end-before-its-stream.md) | An `end` that was dated before its stream hid that stream's frames from a reading of the whole archive |
| [O73](O73-a-close-by-a-folder-that-was-muted.md) | What was said after a missed close was served, if an old folder took the room for muted |
| [O90](O90-a-caution-that-is-no-number.md) | A `caution` that was no number raised TypeError |
| [O91](O91-an-expiry-after-three-restores.md) | A meeting's sound outlived its retention after restores and wrong dates |
| [O100](O100-the-client-needed-an-extra.md) | The README's client did not run after a plain install |
| [O110](O110-a-meeting-in-skipped-time.md) | A deletion took another meeting that was dated in the time that the clock had skipped |
| [O111](O111-an-expiry-of-a-meeting-that-went-on.md) | A meeting that went on from a backup lost its first part to another folder's expiry |
| [O112](O112-a-restored-meeting-was-called-saved.md) | A restored meeting was called saved on nobody's word |
| [O113](O113-a-suspicion-was-dropped.md) | A suspected stream was released because a silent server had its only copy |
| [O114](O114-an-erasure-before-the-register.md) | A restore just after a talker's erasure brought their name back |
| [O115](O115-a-waiting-erasure-was-restored-away.md) | Sound from after a missed close stayed, since its erasure was still waiting at a restore |
| [O116](O116-sound-saved-during-a-deletion.md) | A deletion was called done though more of its sound had just been saved |
| [O117](O117-a-meeting-that-went-on-after-its-close.md) | A deletion left the part of a meeting that went on from another backup |
| [O118](O118-sound-dated-after-a-forgotten-meeting.md) | Sound that an unseen step dated after a forgotten meeting's close outlives its retention |
| [O119](O119-a-missed-stop-after-two-restores.md) | Sound from after a missed stop was served, after two restores and a deletion |
| [O120](O120-a-rolling-reboot-hid-where-a-stream-ended.md) | A rolling reboot in an outage hid where a stream had ended, so that speech was lost or came twice |
| [O121](O121-a-talker-among-nodes-never-heard.md) | A gateway that had restarted in a split did not fetch a talker who began on the other side |
| [O122](O122-a-long-outage-dated-by-an-earlier-time-base.md) | After a power cut and a long outage, the fetched sound was misdated |
| [O123](O123-a-talker-who-left-as-the-gateway-returned.md) | A talker who began in an outage, and left just as the gateway returned, was in no stream |
| [O130](O130-a-new-head-let-in-every-amplified-voice.md) | A new head let in every amplified voice |
| [O131](O131-a-stand-in-of-a-jam-was-taken-for-a-move.md) | A reference that stood in during a jam was taken for the best |
| [O140](O140-a-slow-disk-stopped-enrolment.md) | A slow disk kept nodes out of their room |
| [O141](O141-a-backlog-in-the-pipe.md) | A pipe's backlog ended a node, or passed for new sound |
| [O150](O150-verifying-a-span-passed-a-silent-server.md) | `archive verify` of a span exited with 0 though a server was silent or empty |
| [O151](O151-an-erasure-took-the-next-meeting.md) | `meeting erase --yes` could take a talker of the next meeting |
| [O152](O152-a-new-room-took-an-exported-token.md) | `micmesh host` gave a new room the token of another archive |
| [O153](O153-two-keys-shared-a-journal.md) | Two gateways shared a journal if their keys differed only after a dot |
| [O154](O154-a-tokens-limit-left-a-hole.md) | A token's limit on history left a hole with no `gap` |
| [O170](O170-slow-keepers-saved-almost-nothing.md) | While every node's disk was slow, almost nothing was saved |
| [O200](O200-a-deletion-that-the-register-lacked.md) | A deletion was called done though the register lacked it |
| [O201](O201-a-full-token-could-not-open-the-mutes-line.md) | A token with 32 connections could not open the line for a mute |
| [O202](O202-a-series-of-revocations-kept-the-old-key.md) | A series of revocations kept the old room key in use |
| [O203](O203-a-search-with-a-server-silent.md) | An erasure destroyed other talkers' sound that only a silent server had |
| [O204](O204-a-search-ended-before-the-gateway-knew-its-moments.md) | With over 100 erased moments, a search ended before the gateway knew them all |
| [O205](O205-two-proxies-in-a-split-room.md) | In a split room, a proxy erases a meeting that a spare proxy holds on the other side |
| [O206](O206-an-export-before-the-watch.md) | An export could have a missed mute that keepers had just handed over |
| [O207](O207-nodes-erase-a-blind-span.md) | Nodes erased another meeting's unfetched speech for a tombstone that named a stream |
| [O208](O208-a-backup-with-two-blind-spans.md) | A backup switched the microphones on after a confirmed close |
| [O220](O220-a-talker-in-another-time-base.md) | A talker was lost while the gateway followed a lone node's time base |
| [O222](O222-a-talker-who-left-after-a-blind-spell.md) | A talker who was found as a blind spell ended, and left at once, was in no stream |
| [O223](O223-frames-waited-for-the-lease-in-a-jam.md) | In a jam, frames waited up to 0.4 s for the lease though the archive answered |
| [O224](O224-a-birth-dated-to-before-an-outage.md) | A talker who came and went in an outage was in no stream if their birth was dated to before it |
| [O260](O260-a-stream-rescued-after-a-client-read-past-it.md) | A resumed client never got streams that were rescued after it had read past them |
| [O261](O261-a-restored-proxy-left-a-search-to-lapse.md) | A restored proxy left a search to lapse, and the room's clients were dropped |
| [O262](O262-a-held-frame-made-a-listener-wait-for-the-archive.md) | One held frame made a live listener wait for the archive while an erasure waited |
| [O263](O263-a-slow-reader-got-erased-sound.md) | A slow reader of history got sound that had been erased, or had expired |
| [O264](O264-a-resume-passed-over-saved-events.md) | A resume passed over `saved` events, and said that they would never come |
| [O280](O280-a-slow-kill-was-reported-wrongly.md) | `run.json` did not say that a kill took seconds to land |
| [O281](O281-a-forgotten-mute-comes-as-lost-frames.md) | A mute that the proxy's folder lacks comes out as `lost` frames |
| [O300](O300-a-step-of-the-date-failed-two-tests.md) | A step of the test machine's date failed two tests of split rooms |
| [O301](O301-a-refused-deletion-hid-frames-from-the-expiry.md) | Frames that a refused deletion had taken outlived their expiry on a keeper |
| [O302](O302-a-margin-across-a-hidden-power-cut.md) | An erasure's margin took three frames from after a power cut |
| [O310](O310-a-run-stopped-before-its-streams-ended.md) | A run that ended just after a long outage stopped before its streams had ended |
| [O313](O313-a-gateway-that-is-back-long-after-the-nodes.md) | The sound before a power cut was misdated if the gateway came back long after the nodes |
| [O320](O320-a-transcript-of-damaged-sound-was-called-whole.md) | A transcript of damaged sound was called whole |
| [O321](O321-a-test-missed-a-click.md) | A test of the technician's page missed a click on a busy machine |
| [O322](O322-a-late-cue-was-written-out-of-order.md) | A cue that came late was written out of order |
| [O340](O340-a-close-that-was-dated-ahead.md) | A meeting that one wrong clock closed was served past its retention |
| [O341](O341-kept-sound-of-the-next-meeting.md) | A deletion took sound of the next meeting that a person had kept |
| [O342](O342-a-voice-beyond-a-split.md) | An erased voice stayed in the streams of the other side of a split |
| [O343](O343-a-client-before-the-gateway-was-told.md) | A client heard what followed a missed close |
| [O344](O344-a-deletion-by-another-sides-clock.md) | `micmesh archive delete` destroyed sound that was said after it |
| [O345](O345-a-verdict-on-one-clock.md) | A verdict on a voice left it in the streams of another clock |
| [O346](O346-a-close-that-stopped-nothing.md) | A close was answered with success while the room listened |
| [O347](O347-a-second-after-a-presumed-close.md) | A deletion took up to a second from after a close that nobody had asked for |
| [O348](O348-a-pause-across-a-blind-opening.md) | A missed mute took the sound of a meeting whose opening had reached nobody |
| [O351](O351-erased-before-the-first-span.md) | Nodes erased unsaved sound from before a first span that was placed too late |
| [O352](O352-a-search-in-the-next-meeting.md) | A talker's erasure takes kept sound of the next meeting |
| [O353](O353-a-close-that-a-restart-forgot.md) | After a restart, a blind close does not withhold another proxy's meeting |
| [O360](O360-an-expiry-put-off-by-a-guess.md) | A close that was only presumed put off a meeting's expiry |
| [O361](O361-a-term-from-an-earlier-date.md) | A gateway that started with an earlier date let a deletion destroy the next meeting's sound |
| [O362](O362-a-mute-that-later-orders-pushed-out.md) | A cut-off proxy's mute misses another meeting, if nine more orders follow it |
| [O363](O363-a-line-in-memory-outlived-its-retention.md) | A line in a proxy's memory outlived the room's retention |
| [O364](O364-a-locked-file-was-to-be-removed.md) | A file of orders that was only locked was to be removed |
| [O365](O365-a-close-just-after-the-clocks-were-set.md) | A close just after the clocks were put back was dated ahead |
| [O366](O366-a-close-whose-giver-lost-its-folder.md) | A close misses a blindly opened meeting, if its proxy then loses its folder |
| [OP1, UP5](OP1-a-server-did-not-know-its-store.md) | A server took any place for its store |
| [OP2, KN12](OP2-no-deletion-without-the-store.md) | No deletion was ordered for sound that could not be read |
| [OP3](OP3-a-variable-overruled-the-store.md) | A variable in the environment overruled `--store` |
| [OR1, OR5](OR1-a-repeat-takes-the-next-meeting.md) | A repeated request acted on the next meeting, or the next link |
| [OR2, WK49](OR2-a-rooms-link-outlives-its-maker.md) | A room's link outlived the token that made it |
| [OR3, WK48](OR3-a-destruction-logged-as-a-refusal.md) | A deletion that had destroyed sound was answered 409 |
| [OR4, AC12](OR4-an-erasure-with-no-line.md) | An erasure had no line in the access log, or one for another meeting |
| [OR6](OR6-a-restart-loses-a-stops-floor.md) | A stop at a cut-off proxy that then restarts withholds sound from before it |
| [OR7](OR7-latest-by-the-archive.md) | A proxy that reached only the archive gave the meeting before as the latest |
| [OR8](OR8-the-poster-shows-earlier-lines.md) | A meeting that was put on the poster showed what had been said before |
| [OR9](OR9-titles-cross-in-a-split.md) | In a split, an earlier title or name replaced a later one |
| [OR10](OR10-a-change-of-nodes-called-refused.md) | A change of nodes or phones was called refused, though it was made |
| [OR11](OR11-a-cleared-name-joins-two-talkers.md) | Clearing a name joined two talkers for good |
| [OR12](OR12-erased-lists-other-meetings.md) | A meeting's `erased` had other meetings' times |
| [OR13](OR13-a-late-approval.md) | A repeated change of nodes was made again after the gateway had restarted |
| [OR14](OR14-a-carried-stop-had-an-old-floor.md) | A stop that a second proxy carried over withheld 21 s from before it |
| [OR15](OR15-a-close-misses-an-opening-of-just-before.md) | A close misses a meeting that another proxy opened milliseconds before |
| [OT4](OT4-a-lost-room-track-passed-verify.md) | A saved room track was lost, and `verify` passed |
| [OT5](OT5-a-lost-meeting-was-called-whole.md) | A meeting that a restore had lost had an empty transcript that was called whole |
| [OT6](OT6-the-status-of-verify.md) | `verify` exited with 2 for a silent server, and for a room with no sound |
| [OT7](OT7-the-way-back.md) | The way back to 0.4.1 needed more than the servers' folders |
| [P60](P60-a-talker-who-broke-in-was-muted.md) | A talker who broke in on the loudspeakers was muted |
| [PA1](PA1-a-kept-stream-had-a-row-that-said-erased.md) | A talker of whom a stream was kept had a row that said "erased", with no buttons |
| [PA3](PA3-the-erasing-dialog-says-for-good.md) | The dialog did not say that an erased talker is recorded again |
| [PA4](PA4-a-revoked-colleague-kept-the-code.md) | A revoked colleague still read the captions by the meeting's code |
| [PA6](PA6-an-erased-talker-had-a-file.md) | An erased talker who had left still had a file in the export |
| [PA11](PA11-three-doubts-for-one-line.md) | A line that had been given away left three doubts, and a silent file |
| [PA12](PA12-a-room-that-hears-nothing-is-well.md) | A room that hears nothing says "all is well" |
| [PA13](PA13-stop-left-another-tab-sending.md) | A phone said that its microphone was off while another tab sent |
| [PF1](PF1-an-erasure-broke-the-page.md) | An erasure in an open meeting broke its page for good |
| [PF2](PF2-a-named-remark-stayed-someone.md) | A named remark stayed Someone, and could not be heard |
| [PF3](PF3-the-nodes-page-with-a-token.md) | The Nodes page failed if the gateway had the venue's own secret |
| [PF4](PF4-a-cards-date-found-nothing.md) | The date on a meeting's card did not find it |
| [PF5](PF5-a-doubt-was-no-question-for-staff.md) | A doubt was put in terms that staff could not answer |
| [PF6](PF6-the-poster-was-not-shown.md) | Nothing showed that a meeting was on the poster |
| [PF7](PF7-a-posters-false-notice.md) | A poster called a meeting private that was not |
| [PF8](PF8-three-stale-pages.md) | A deleted meeting stayed listed, a revoked screen flickered, and namesakes looked alike |
| [PG1](PG1-a-line-that-was-given-away.md) | Erasing a talker destroyed a line that staff had given to another |
| [PG3](PG3-the-poster-stuck-on-private.md) | A poster's page stuck on a private meeting |
| [PG4](PG4-a-private-meeting-looked-public.md) | Nothing showed that a meeting was private |
| [PG5](PG5-the-poster-was-wiped.md) | A poster's reader lost the lines when the meeting ended |
| [PG6](PG6-earlier-meetings-did-nothing.md) | The button for earlier meetings did nothing |
| [PG7, PG11](PG7-a-revocation-ended-links-unsaid.md) | The page People did not say what a revocation ends, and offered an owner who could let nobody in |
| [PG8](PG8-a-doubt-is-judged-blindly.md) | A person can judge a doubt only blindly |
| [PG9](PG9-text-and-sound-disagreed.md) | A line's sound stayed in the first talker's file |
| [PG12](PG12-small-faults-of-the-pages.md) | Small faults of the pages |
| [PG13](PG13-an-open-form-undid-a-correction.md) | A form that was left open undid a colleague's correction |
| [PH1](PH1-a-phone-takes-only-its-first-channel.md) | A phone's page took only the first channel |
| [PH2](PH2-a-device-gets-anothers-node.md) | After a restart a device could get another's node |
| [PH3](PH3-a-new-talker-is-taken-for-a-slip.md) | A new talker is taken for a phone's slip |
| [PH5](PH5-a-syllable-put-a-backlogs-end-in-doubt.md) | A syllable put the end of a backlog in doubt |
| [PR1](PR1-a-stall-moved-an-erasure-back.md) | A gateway that stalled moved an erasure back, and the talker's last words were served |
| [PR3](PR3-a-new-twin-took-saved-as-had.md) | A new twin passed over `saved` events of a client that resumed with `from=` alone |
| [PR6](PR6-a-new-twin-passed-over-plans.md) | A new twin passed over the plans of a client that resumed with no `epoch=` |
| [PU1](PU1-an-erasure-left-a-spent-talkers-words.md) | An erasure left what a spent talker had said in a jam |
| [Q1](Q1-a-deletion-took-the-next-meeting.md) | `archive delete --all` destroyed what the room said next |
| [Q2](Q2-a-restored-meeting-ended-too-early.md) | A restored meeting was deleted with 200, and its sound stayed |
| [Q3](Q3-a-backup-switched-the-microphones-on.md) | A backup switched the microphones on after a confirmed close |
| [Q4](Q4-late-sound-escaped-an-erasure.md) | Sound that was saved late escaped an erasure in a blind span |
| [Q5](Q5-a-restart-forgot-a-missed-close.md) | A restart forgot what was missed of a close |
| [Q6](Q6-an-erasure-took-a-strangers-word.md) | Erasing a talker took another's word between two holes |
| [Q7](Q7-a-reboot-went-back-under-a-tombstone.md) | After a boot with an early date, new speech fell under the last tombstone |
| [Q8](Q8-an-erasure-read-a-whole-year.md) | Erasing a talker read the archive 17,000 times |
| [Q9](Q9-a-forgotten-meeting-never-expires.md) | A meeting that the proxy's folder lacks never expires |
| [Q10](Q10-a-waiting-erasure-leaves-the-voice.md) | While an erasure waits, the voice is still in the others' streams |
| [Q11](Q11-an-export-by-a-guessed-time.md) | An export by a guessed time held sound from before its meeting |
| [Q12](Q12-hours-that-ended-early.md) | A meeting whose hours ended early lost what was said next |
| [Q13](Q13-a-proxy-that-would-not-stop.md) | A proxy did not stop while an erasure waited for the archive |
| [Q14](Q14-a-forgotten-meeting-went-on.md) | Deleting a restored meeting took the end of a forgotten one |
| [Q15](Q15-retention-of-sound-dated-behind.md) | `archive retain` destroys sound that a gateway has dated too early |
| [Q16](Q16-a-restored-meeting-expires-late.md) | A meeting that is open in a restored folder can expire late |
| [Q17](Q17-two-stories-left-sound-readable.md) | Two stories left sound readable that an order had demanded |
| [Q30](Q30-a-restore-forgets-what-a-keeper-has.md) | A restore forgets the deletion of sound that only an absent keeper has |
| [Q40](Q40-a-gateway-takes-new-frames-for-expired.md) | A gateway whose date is behind takes its new frames for expired, and saves none |
| [Q400](Q400-an-old-program-erased-nats-alone.md) | An older program erased NATS alone, and the store kept the sound |
| [Q401](Q401-a-full-store-could-not-be-freed.md) | A full store could not be freed by deleting |
| [Q402](Q402-no-erasure-once-the-store-is-full.md) | Once a folder had filled its disk, no short erasure could finish |
| [Q403](Q403-a-damaged-object-kept-erased-sound.md) | A damaged object kept erased sound, though both other servers could replace it |
| [Q404](Q404-a-restored-object-stayed-hidden.md) | An object that was put back from a backup still read as damaged |
| [Q405](Q405-sound-in-a-forgotten-folder.md) | Sound could be left in a folder that no erasure reaches |
| [Q406](Q406-a-mistyped-line-removed-a-room.md) | A mistyped line of the rooms file removed its room |
| [Q407](Q407-a-second-proxy-that-was-never-reached.md) | A mistyped list of proxies worked until the first one failed |
| [Q408](Q408-lost-sound-was-outside-the-archive.md) | The oldest sound, once lost, was said to be outside the archive |
| [Q409](Q409-sound-in-a-forgotten-bucket.md) | Sound can be left in a bucket that no erasure reaches |
| [Q500](Q500-uncut-sound-before-an-overrun.md) | A spare node lost up to three blocks from before an overrun of its sound card |
| [Q501](Q501-sketches-of-erased-sound.md) | A node sketched a few blocks that it had just erased |
| [Q502](Q502-an-offset-in-a-late-talkers-first-words.md) | `separate` left a recorder's offset in the first words of a talker who was found late |
| [Q601](Q601-a-client-gave-up-on-saved.md) | A client gave up on the `saved` of frames that were rescued late |
| [Q602](Q602-a-lost-first-frame-after-an-unmute.md) | After an unmute, a stream could begin with a `lost` frame |
| [Q603](Q603-a-repeat-waited-behind-late-frames.md) | One lost datagram held a stream's `saved` back for a second |
| [Q606](Q606-a-clear-frame-waited-behind-a-newer-one.md) | A clear frame came late, because it waited behind a newer one |
| [Q700](Q700-a-stream-began-before-the-survey-had-decided.md) | A stream began before the survey of sound cards had decided |
| [Q710](Q710-slow-catching-up-after-a-restart.md) | A gateway that restarted while catching up was slow to finish |
| [Q720](Q720-a-feed-was-closed-under-a-ping.md) | A client lost the end of a feed when it answered a ping |
| [Q730](Q730-a-node-crashed-in-a-full-venue.md) | A node crashed in a venue of 1,020 |
| [Q731](Q731-slow-nodes-never-found-room-time.md) | Slow nodes never found room time |
| [QC1](QC1-a-pong-kept-a-dead-connection.md) | Connections to a dead gateway stayed open and silent |
| [QC2](QC2-a-joiner-waited-for-the-archive.md) | With the archive away, a client that joined between two takeovers got nothing |
| [QC3](QC3-an-added-room-got-no-archive.md) | A room that was added to `--rooms-file` never got the archive |
| [QL1](QL1-a-first-use-before-the-meeting.md) | A token from before its room's gateway had answered could not resume |
| [QL2](QL2-no-token-for-every-room.md) | A large venue could make no token for every room |
| [QL3](QL3-another-rooms-gateway-vouched.md) | Another room's gateway vouched for a cut-off proxy |
| [QL4](QL4-a-search-was-whole-without-a-meeting.md) | A search was whole without a meeting that was still being saved |
| [QL5](QL5-a-token-with-a-line-end.md) | A token with a line end crashed every command |
| [QL6](QL6-a-recogniser-without-tls.md) | A proxy sent sound to a recogniser on another machine without TLS |
| [QL7](QL7-a-wrong-line-stopped-a-rooms-saving.md) | A wrong line of the rooms' file stopped a room's saving |
| [QL8](QL8-a-device-was-added-twice.md) | A repeated request added a device twice |
| [QL9](QL9-rooms-that-were-off-cost-a-token-sound.md) | Rooms that were switched off cost a token the other rooms' sound |
| [QO2](QO2-a-restored-take-that-nobody-knew.md) | A restored meeting was not listed, and nothing deleted it |
| [QO3](QO3-retain-before-the-store-was-read.md) | `archive retain` destroyed saved sound without `--yes` |
| [QO4](QO4-a-new-room-vouched-for-revoked-tokens.md) | After a restore, a new room vouched for revoked tokens |
| [QO5](QO5-a-proxy-without-the-archive-said-nothing.md) | A proxy that was cut off from the archive said that all was well |
| [QO6](QO6-children-forgot-the-old-certificate.md) | The proxy's children did not keep the old certificate |
| [QO7](QO7-a-restored-store-was-not-refilled.md) | A restored store did not get the sound that NATS still had |
| [QO8](QO8-a-spreading-that-was-cut-short.md) | `host --hosts`, killed as it removed its spare copies, did not start again |
| [QO9](QO9-a-child-could-not-use-the-kept-pair.md) | The proxy's children could not use some certificates that it had kept |
| [R1](R1-a-stale-stop-hid-later-speech.md) | A stop that came after its end hid what had been said since |
| [R2](R2-the-other-gateway-replayed-an-erased-pause.md) | A gateway replayed a pause that had been erased while it was cut off |
| [R10](R10-a-short-mute-was-kept.md) | A mute that ended before its gateway was found silent was kept |
| [R11](R11-a-missed-stop-died-with-the-proxy.md) | A missed stop was kept if the proxy died as the room listened again |
| [R12](R12-a-revision-that-could-not-be-outbid.md) | A stolen gateway left its room beyond orders for good |
| [R13](R13-captions-of-a-missed-mute.md) | Captions of a missed mute were shown while the archive was away |
| [R14](R14-a-standby-withheld-what-was-kept.md) | A standby went on withholding sound that a person had decided to keep |
| [R15](R15-a-slow-stop-hid-what-followed.md) | A stop that was under 3 s late hid what had been said since its end |
| [R30](R30-a-node-denied-sound-that-was-held-up.md) | Nodes denied sound that was only held up, and it was never fetched |
| [R31](R31-a-seam-where-room-time-began-anew.md) | A stitched stream skips or repeats up to 32 ms where every node has rebooted in an outage |
| [R32](R32-a-missed-mute-is-heard-until-it-is-answered.md) | A missed mute could be heard live until its order was answered |
| [R50](R50-an-undated-plan-cut-a-stream-short.md) | A plan that was made without room time cut a stream short |
| [R51](R51-a-few-nodes-never-found-anyone.md) | A few nodes that had outlived the rest never found anyone again |
| [R52](R52-a-wrong-clock-misplaced-a-missed-mute.md) | A gateway's wrong clock made the nodes erase a whole outage |
| [R70](R70-one-streams-pcm-had-an-earlier-meeting.md) | One stream's PCM gave an earlier meeting's sound to the next one's listeners |
| [R71](R71-a-nameless-stream-outlived-an-erasure.md) | An erased talker's speech from a jam stayed in a nameless stream |
| [R72](R72-a-lone-node-stayed-blind.md) | A room with one node was blind for good |
| [R90](R90-a-listener-did-not-wait-for-a-search.md) | A listener lost others' late speech while an erased talker was searched for |
| [R91](R91-sound-that-awaited-a-search-was-called-deleted.md) | Sound that waited for a search was called deleted, and left out of a run's copy |
| [R92](R92-no-saved-for-frames-that-were-searched.md) | A client that resumes during an erasure's search misses some `saved` |
| [R93](R93-a-takeover-in-a-page-that-was-never-stored.md) | A successor's frames were stored, and its takeover was not |
| [R201](R201-sealed-names-in-the-servers-files.md) | An erased name stays, sealed, in the archive servers' files |
| [RC1](RC1-one-missed-close-and-nothing-was-saved-again.md) | After one missed close, no meeting was called saved again |
| [RC2](RC2-the-room-track-outlived-an-erasure.md) | In a meeting that was once muted, an erased talker's aside stayed in the room track |
| [RC3](RC3-the-room-track-outlived-a-deleted-stream.md) | After a takeover, `archive delete --stream` left the talker's voice in the room track |
| [RC5](RC5-a-verdict-doubted-the-previous-speaker.md) | Settling an erased talker's stream put the previous speaker in doubt |
| [RC6](RC6-a-muted-meeting-was-whole.md) | The export of a muted meeting called itself whole |
| [RC7](RC7-whole-after-a-restart-and-a-mute.md) | After a restart and a mute, an export was whole without the meeting's last 10 s |
| [RE1](RE1-told-to-empty-a-later-archive.md) | A command that was too old advised emptying the archive |
| [RI1](RI1-a-suppressor-condemned-its-neighbours.md) | A microphone that suppressed its noise got the others set aside |
| [RI2](RI2-small-rooms-lost-to-the-louder-microphone.md) | With few microphones, `separate` did worse than opening the louder one |
| [RI3](RI3-a-rate-that-changes-partway.md) | A file whose true rate changed partway gave a talker several files |
| [RX1](RX1-rtp-left-by-the-wrong-network.md) | RTP multicast left by the wrong network |
| [RX2](RX2-right-to-left-text-ran-the-wrong-way.md) | Hebrew and Arabic had no direction in an export |
| [RX3](RX3-word-lists-with-no-spaces.md) | A word list did nothing in Chinese, Japanese or Korean |
| [RX4](RX4-language-tags-were-refused.md) | Tags such as zh-TW were refused, and Chinese changed its script |
| [S1](S1-reports-in-small-parts.md) | One gateway's report of thousands of streams stalled every room |
| [S10](S10-a-whep-offer-probes-and-stalls.md) | A WHEP offer could make the host probe any address, or hold up all of a room's outputs |
| [S11](S11-a-recorded-announcement-sets-the-clock-back.md) | A stolen node's recording of an announcement set the room's clock back |
| [S12](S12-hosts-that-are-no-names.md) | A slip in `--hosts` gave a traceback, or a wait without end |
| [S13](S13-an-unmute-that-was-held-up.md) | An unmute that was held up undid the mute that was pressed after it |
| [S50](S50-a-status-that-said-all-was-well.md) | A room's status said that all was well when it was not |
| [S51](S51-orders-to-a-named-gateway-were-refused.md) | A gateway with no token, reached by a name, served clients and refused every order |
| [S52](S52-a-stolen-gateway-steered-the-pages.md) | A stolen gateway could turn a technician's click against another room |
| [S53](S53-a-false-stream-id-ended-the-proxy.md) | A stolen gateway's stream id could end the proxy, or leave its room beyond orders |
| [S54](S54-a-date-beyond-all-orders.md) | A stolen gateway's date left its room beyond orders for good |
| [S55](S55-erased-words-stayed-on-a-page.md) | Erased words stayed on an open transcript, and in an export that was being made |
| [S56](S56-a-page-deleted-another-meeting.md) | A page deleted another meeting than the one that it showed |
| [S57](S57-one-server-counted-as-three.md) | One archive server under several names counted as several |
| [S58](S58-a-flood-ended-a-lab-run.md) | Idle connections ended a run of the lab |
| [S59](S59-an-offer-that-bundled-nothing.md) | A WHEP offer that bundled a medium which it lacked was answered, and logged a traceback |
| [S60](S60-a-room-in-the-lobbys-groups.md) | One room in 2,048 raised `enrolment_attacked` for good |
| [S70](S70-early-frames-after-a-stop.md) | Frames that were stored early after a mute or a close stayed in the archive |
| [S71](S71-first-words-behind-a-hole.md) | A talker who began in an outage lost those words at a second restart |
| [S72](S72-codes-filled-every-archive.md) | One room's operator could stop every room's erasures for good |
| [S73](S73-a-thiefs-archive-stopped-its-successor.md) | What a stolen gateway left in its archive stopped every honest successor |
| [SA1](SA1-one-slow-server.md) | One slow server was worse than a dead one |
| [SA2](SA2-a-second-takeover-released-owed-sound.md) | A second takeover let the nodes delete sound that nobody had fetched |
| [SA3](SA3-new-speech-was-dated-over-old.md) | After a power cut, a gateway with an old date published new speech over old |
| [SA4](SA4-a-node-in-two-groups.md) | A fallback named another group's node under that group's epoch |
| [SD1](SD1-an-overloaded-venue-breaks-the-order.md) | An overloaded venue sends late frames with no mark |
| [SD2](SD2-a-starved-gateway-holds-finished-frames.md) | A starved gateway holds finished frames for 45 to 63 ms |
| [SD3](SD3-a-head-waits-for-its-most-stalled-sender.md) | On a busy host, a head waits for its most stalled sender |
| [SD4](SD4-a-twin-costs-as-much-as-a-leader.md) | A twin that only mirrors costs 85% of a leader |
| [SK1](SK1-slow-disks-could-stop-saving-for-good.md) | While every node's disk was slow, saving could stop altogether |
| [SP1](SP1-a-short-remark-was-in-no-stream.md) | A newcomer's short remark was in no stream |
| [SP2](SP2-a-first-word-was-cut.md) | A new talker's first word was cut |
| [SP3](SP3-a-moved-talker-was-muted.md) | The export muted a talker who had changed seats |
| [SP4](SP4-a-dropout-muted-a-vote.md) | A radio dropout muted a known talker's remark |
| [SP6](SP6-a-partner-was-never-asked.md) | A head's partner was never asked for a frame |
| [SP6](SP6-an-erasure-withheld-every-remark.md) | An erasure withheld every nameless remark, and spared short talkers |
| [SP7](SP7-a-joined-track-crashed-the-coordinator.md) | The coordinator crashed as it told of a hearing |
| [ST1](ST1-lost-reports-held-saved-up.md) | Lost reports kept a frame from one request to the archive after another |
| [ST2](ST2-a-dead-head-was-asked-first.md) | A dead head was asked for a frame that its partner had |
| [ST3](ST3-a-plan-with-two-dates.md) | A plan that had two dates came again after the next one |
| [ST4](ST4-a-remark-fell-between-two-connections.md) | A resumed client never got a nameless stream |
| [ST5](ST5-kept-sound-was-listed-as-erased.md) | A meeting listed moments as erased whose sound was kept and served |
| [ST6](ST6-an-erasure-waits-for-the-second-look.md) | After an outage, an erasure withholds everybody's speech for a minute or more |
| [ST7](ST7-a-virtual-run-recorded-saved-out-of-order.md) | A run on virtual time recorded `saved` out of order |
| [SV1](SV1-an-erasure-waited-for-a-shortage-to-end.md) | In a starved room, an erasure after a takeover waited for the shortage to end |
| [SV2](SV2-a-starved-bridge-dropped-its-queue.md) | A bridge that fell over 2 s behind dropped the sound of all its phones |
| [T1](T1-an-older-plan-after-the-greeting.md) | A fresh client that resumed at once was taken back to an older plan |
| [T2](T2-owed-sound-from-before-a-client-joined.md) | A resumed client missed owed sound from before it had joined |
| [T3](T3-saves-of-owed-sound.md) | A client that named only frames missed the `saved` events of owed sound |
| [T10](T10-two-clocks-at-a-plain-link.md) | Stitched readers lose up to 0.2 s at a plain link between gateways whose clocks differ |
| [T12](T12-a-plan-that-no-summary-has.md) | A client with `epoch=` missed a plan that was stored as the archive went away |
| [T13](T13-an-older-plan-when-the-archive-returns.md) | A client without `epoch=` was taken back to an older plan when the archive returned |
| [T50](T50-what-a-power-cut-took-back.md) | A power cut could take back an export, a revocation or an erasure |
| [T51](T51-a-year-of-meetings-stalled-the-proxy.md) | After a year of meetings the proxy made every room seconds late |
| [TC1](TC1-a-suspended-gateway.md) | A gateway whose machine was suspended dated new speech over old |
| [TC2](TC2-ntp-slews-the-gateway.md) | When NTP slewed the leader's clock, the room fell silent |
| [TC3](TC3-full-logs-never-emptied.md) | Once the keepers' logs were full, saving never began again |
| [TK1](TK1-erasing-a-silent-talker-took-an-outage.md) | Erasing a silent talker destroyed what others said in an outage |
| [TK2](TK2-an-erasure-swallowed-anothers-remark.md) | An erasure took another's last remark from the nodes |
| [TK3](TK3-an-erasure-took-a-neighbours-vote.md) | Erasing a silent talker destroyed her neighbours' remarks |
| [TK5](TK5-a-fading-guess-destroyed-speech.md) | An `active` that only faded in an outage destroyed the next speaker's words |
| [TK6](TK6-an-erasure-took-what-was-not-fetched.md) | An erasure destroyed remarks from a time with no stream |
| [TL1](TL1-listen-drops-a-moved-talker.md) | `micmesh listen` drops the words of a talker who has changed seats |
| [TL2](TL2-listen-stops-in-a-mute.md) | `micmesh listen` stops during a mute of over 30 s |
| [TL3](TL3-readers-hang-after-a-power-cut.md) | ffmpeg and an export hang after the proxy's machine loses power |
| [TL4](TL4-small-messages-are-dropped.md) | The bridge drops the sound of devices that send small blocks |
| [TL5](TL5-a-second-run-dismisses-the-first.md) | A second device with the same token dismisses the one that is working |
| [TL6](TL6-a-lone-captioner-loses-words.md) | Live captions lose words when the only captioner's recogniser fails |
| [TL7](TL7-late-resends-are-thrown-away.md) | The bridge throws away resent sound if the round trip is over 40 ms |
| [TN1](TN1-a-splice-withheld-the-next-meeting.md) | A listener lost live frames at each takeover in its second meeting |
| [TN4](TN4-a-twin-that-nobody-hears-is-ready.md) | A twin that no node hears is called ready |
| [TN7](TN7-a-twin-that-is-no-better-takes-over.md) | A twin deposes a leader that no node hears, and then emits nothing |
| [TO1](TO1-half-past-nine.md) | `archive delete` read 09.30 as 0.3 s after nine |
| [TO2](TO2-a-deletion-before-saving.md) | `archive delete` exited with 0, and sound of its span was then saved |
| [TO3](TO3-a-dropped-room-never-expires.md) | A dropped room's meetings never expire once the proxy is replaced |
| [TO4](TO4-a-growing-file-was-never-copied.md) | A quiet meeting's sound was not copied to the store |
| [TO5](TO5-a-half-spread-archive.md) | `host --hosts` gave sound to a machine that it did not remember |
| [TO6](TO6-an-upgrade-room-by-room.md) | After an upgrade room by room, the proxy still refuses to start |
| [TO7](TO7-the-doctor-passes-a-dead-node.md) | The doctor passes a node that died in the check's last seconds |
| [TO8](TO8-an-export-before-saving-is-whole.md) | `archive export` is called whole while its sound is yet to be saved |
| [TP1](TP1-links-outlive-the-secret.md) | A room's links outlived a change of the venue's secret |
| [TP2](TP2-a-restored-meeting-is-called-whole.md) | A restored meeting that lacked its last minutes was called whole |
| [TP3](TP3-a-new-microphone-got-a-revoked-node.md) | A new microphone got a revoked node, and was never heard |
| [TP4](TP4-a-dropped-room-is-not-refilled.md) | Replacing the servers lost a room that was off their list |
| [TP5](TP5-a-restart-loses-the-former-secret.md) | A restart just after a change of the secret lost titles, and revived a link |
| [TP6](TP6-a-fast-date-emptied-corrected-lines.md) | With a date that was ahead, an export lacked every corrected line |
| [TP7](TP7-one-wrong-date-closes-a-meeting.md) | One proxy's wrong date closed an open meeting |
| [TP8](TP8-a-slow-date-calls-an-export-whole.md) | On a machine whose date is behind, an export that lacks unsaved sound is called whole |
| [TP9](TP9-a-live-store-is-called-forgotten.md) | A shared store that was in use was called forgotten |
| [TR1](TR1-a-search-called-itself-whole.md) | A search called itself whole, and lacked meetings |
| [TR2](TR2-two-readings-both-stood.md) | A correction by an old id brought back words that were taken out |
| [TR4](TR4-unread-sound-passed-for-read.md) | Sound that no recogniser could read was stored as read |
| [TR5](TR5-an-empty-server-answered-for-texts.md) | An empty server answered for texts |
| [TR6](TR6-given-back-and-taken-again.md) | A line that was given back was taken out again |
| [TR7](TR7-search-and-letters.md) | A search depended on some accents and capitals |
| [TR8](TR8-true-repeats-were-cut.md) | True repeats were cut as a decoder's loop |
| [TR9](TR9-the-edition-came-back.md) | The feed's old edition came back after a restart |
| [TR10](TR10-words-returned-on-another-stream.md) | An outage's words that were taken out came back from another stream |
| [TR11](TR11-the-earlier-correction-stood.md) | A correction lost to an earlier one from a clock that was ahead |
| [TR12](TR12-a-correction-missed-a-screen.md) | A correction missed the readers of a proxy that had captioned for itself |
| [TR13](TR13-a-draft-became-a-second-line.md) | A leftover draft became a second line |
| [TR14](TR14-an-undone-correction-stayed-on-screens.md) | A correction that was undone stayed on the screens |
| [TR15](TR15-an-unconfirmed-correction-missed-the-feeds.md) | A correction that was stored, and not confirmed, reached no feed |
| [TR16](TR16-a-second-captioner-repeated-unjudged-words.md) | A captioner that went on from a dead one repeated its unjudged words |
| [TR17](TR17-a-clip-was-refused-for-no-erasure.md) | A clip or an export was refused as erased, though nothing had been |
| [TV2](TV2-a-hiccup-delays-the-next-takeover.md) | A hiccup of the leader delays the next takeover |
| [TV4](TV4-a-late-leader-keeps-the-room.md) | A leader that keeps stalling keeps the room |
| [TW1](TW1-the-small-side-of-a-split-takes-over.md) | A twin on the small side of a split can take over |
| [U1](U1-a-private-stretch-on-the-poster.md) | What was said in private appeared on the room's links |
| [U2](U2-a-correction-missed-its-readers.md) | A correction did not reach an open meeting's readers |
| [U3](U3-a-phone-kept-a-corrected-line.md) | A phone that came back kept a line that had been corrected |
| [U4](U4-an-undone-correction-lost-its-line.md) | Undoing a correction lost its line |
| [U5](U5-words-from-outside-an-exported-span.md) | The export of a span had words from outside it |
| [U6](U6-a-language-with-no-model-was-stored-as-silence.md) | A language with no model was stored as silence |
| [U7](U7-the-word-list-ignored-vowel-signs.md) | The word list replaced other words in scripts with vowel signs |
| [U8](U8-the-demo-kept-no-transcript.md) | The demo kept no transcript |
| [U9](U9-a-transcript-missed-an-export-and-a-retention.md) | The search missed a transcript that an export had made, and a kept one missed a new retention |
| [U10](U10-a-guest-got-the-word-list.md) | A guest's link gave the meeting's word list |
| [U11](U11-an-erasure-brings-back-a-line-that-was-taken-out.md) | An erasure brings back words that staff had taken out |
| [U12](U12-proxies-passed-a-room-back-and-forth.md) | Two proxies passed a room's captions back and forth |
| [U13](U13-a-second-erasure-put-a-meeting-in-doubt.md) | A second erasure put the whole meeting in doubt |
| [U14](U14-a-locked-file-was-called-unreadable.md) | A proxy did not start while its file was being written |
| [U51](U51-a-card-that-stops.md) | A reference whose card had stopped kept its place |
| [U53](U53-words-twice-where-two-spoke-in-an-outage.md) | Where two spoke at once in an outage, a few words were shown twice |
| [U60](U60-an-upgrade-asked-a-mover-too-soon.md) | An upgrade asked a mover too soon |
| [U70](U70-a-phone-sent-the-room-onto-the-network.md) | A phone sent the whole room onto the network |
| [U71](U71-a-slip-with-no-witness.md) | A suspected slip with no witness raised an error |
| [UC1](UC1-an-emptied-line-moved-back.md) | Taking a moved line's words out put its sound back in the wrong talker's files |
| [UC2](UC2-a-preview-missed-a-line-given-away.md) | An erasure's preview said that nothing would be withheld |
| [UC3](UC3-a-kept-line-blinked.md) | A kept line of an erased talker's stream blinked, and its sound stopped |
| [UC4](UC4-a-correction-wiped-the-poster.md) | After any correction, a poster's readers lost their lines at the close |
| [UC5](UC5-the-poster-wiped-other-readers.md) | Putting a public meeting on the poster wiped every screen and phone |
| [UC6](UC6-outputs-were-too-loud-after-a-quiet-minute.md) | After a quiet minute, outputs were 11 to 15 dB too loud |
| [UC7](UC7-a-hosts-restart-lost-its-devices-speech.md) | A restart of `micmesh host` lost speech that its devices had |
| [UK1](UK1-a-cut-off-gateway-confirmed-a-mute.md) | A gateway that was cut off confirmed a mute while every node listened |
| [UK2](UK2-a-mute-was-refused-in-a-split.md) | A mute was refused with 404 while the room listened |
| [UK3](UK3-a-held-unmute-undid-a-mute.md) | An unmute that waited at a paused proxy undid a later mute |
| [UK4](UK4-speech-before-a-mute-was-called-deleted.md) | Speech from before a mute was called `deleted` to live clients |
| [UK5](UK5-a-close-that-stood-only-muted.md) | A close that was said to stand only muted |
| [UK6](UK6-hours-lost-a-gateways-outage.md) | With no proxy, a meeting outlasted its hours after a gateway's outage |
| [UO1](UO1-a-renewal-stops-saving.md) | Renewing self-signed certificates stopped saving, or mutes |
| [UO2](UO2-host-trusts-only-its-archive.md) | Under `micmesh host`, captions could not fetch their model |
| [UO3](UO3-versioning-just-turned-on.md) | A deletion ended in a bucket that had just become versioned |
| [UO4](UO4-versioning-with-least-rights.md) | A versioned bucket passed its trial if its versions could not be read |
| [UO5](UO5-an-emptied-file-stays.md) | A second deletion left its sound in NATS's files for two minutes |
| [UO6](UO6-copied-stores-share-an-id.md) | Stores that were restored from one backup passed for one store |
| [UO7](UO7-a-refused-reload-is-believed.md) | One refused reload left an archive server full with its disk free |
| [UO8](UO8-a-closed-meeting-got-speech-twice.md) | A closed meeting got 11 s twice, and was then withheld |
| [UO9](UO9-an-invalid-certificate-is-served.md) | A good certificate was given up for one that was not valid |
| [UP1](UP1-a-refilled-server-lacked-transcripts.md) | A refilled server got no transcripts |
| [UP2, UP4](UP2-a-change-of-the-secret-undoes-orders.md) | A change of the venue's secret brought old titles, codes and links back |
| [UP3, TR3](UP3-damage-passed-for-no-text.md) | A damaged or lost transcript passed for none |
| [UP6](UP6-a-first-token-stranded-the-sound.md) | A first token stranded the archive |
| [UP7](UP7-a-long-name-ended-the-venue.md) | A long name in `--rooms-file` ended every process that read it |
| [UP8](UP8-an-upgrade-releases-a-doubt.md) | An upgrade with an empty folder released sound that was in doubt |
| [UP9](UP9-the-backup-had-no-orders.md) | The manual's backup had no orders |
| [US6](US6-the-gateways-folder.md) | The manual's gateway did not start on a new machine |
| [V1](V1-a-routine-kept-the-old-room-key.md) | A routine kept the old room key |
| [V2](V2-verify-judged-another-copy.md) | `verify` judged another copy than a reader gets |
| [V3](V3-a-mute-waited-for-the-chores.md) | A mute waited for the gateway's chores |
| [V10](V10-a-good-server-was-blamed.md) | The alarm blamed the one archive server that worked |
| [V11](V11-no-way-to-hear-a-doubt.md) | On one machine, the owner had no way to hear what is in doubt |
| [V12](V12-roles-that-never-left-memory.md) | Every head and coordinator that a node had been stayed in its memory |
| [V50](V50-a-rooms-folder-under-another-name.md) | `micmesh host` ran a room's folder under another name |
| [V51](V51-limits-with-no-alarm.md) | A room could pass its limits with no alarm |
| [VC1](VC1-a-wrong-stored-rate-was-kept-too-long.md) | A stored rate of another crystal was kept too long |
| [VC2](VC2-a-paused-talker-got-a-blind-spell.md) | A paused talker's next stream had another person's speech from a blind spell |
| [VE7](VE7-the-table-of-time-hides-takeovers.md) | `benchmarks.time_spent` hides a takeover's late frames |
| [VN1](VN1-a-new-coordinator-heard-every-track.md) | A new coordinator opened streams for talkers who were silent |
| [VN2](VN2-a-faint-chance-used-up-a-doubt.md) | A faint chance of speech used up the time in which a doubt passes the gate |
| [W50](W50-first-words-matched-anybody.md) | A stream born of one word was given to the next stranger |
| [W51](W51-a-head-muted-a-place-that-the-tracker-heard.md) | A head muted a place that the tracker heard |
| [W52](W52-a-stream-was-muted-as-it-moved.md) | A stream was muted as it moved |
| [WD1](WD1-every-export-had-the-room-track.md) | A guest's export had the room track, with every aside |
| [WD2](WD2-no-preview-named-the-room-track.md) | No preview said that the room track would be destroyed |
| [WK1](WK1-a-dead-gateways-missed-mute.md) | Sound from after a missed mute stays if its gateway dies first |
| [WK8](WK8-a-revoked-token-at-another-proxy.md) | A confirmed revocation took seconds to hold at another proxy |
| [WK13, WK54](WK13-a-backup-lacked-the-old-keys.md) | After a change of token, a backup of the store could not be opened |
| [WK20](WK20-the-documents-disagreed.md) | The documents disagreed with each other, or left things out |
| [WK28](WK28-the-poster-shows-the-next-meeting.md) | Whoever had scanned a room's poster read every later meeting |
| [WK29](WK29-host-spoke-plain-http.md) | `micmesh host` took the owner's token over plain HTTP |
| [WK30](WK30-another-venue-took-new-nodes.md) | Another venue's gateway took new nodes |
| [WK31](WK31-one-disk.md) | Under plain `micmesh host`, nothing said that every copy is on one disk |
| [WK32](WK32-short-speech-in-an-outage.md) | Under 1.5 s of speech in a gateway's outage was not fetched |
| [WK33](WK33-a-doubted-voice-is-overheard.md) | A talker whose stream was in doubt could be heard in the others |
| [WK35](WK35-old-names-stayed-on-the-servers.md) | Names that format 3 had erased stayed on the servers' disks |
| [WK37](WK37-a-reading-ends-early.md) | A gateway's reading could end early with no gap |
| [WK39](WK39-phones-cannot-check-the-host.md) | With no certificate, phones cannot check the host |
| [WK46](WK46-a-span-had-outside-words.md) | A span's transcript had corrected words from outside it |
| [WK55](WK55-a-host-could-not-give-its-cards-delay.md) | `micmesh host` could not give its cards' delay |
| [WK58](WK58-the-figures-left-out-the-ghosts.md) | The figures said that a real day broke no other promise |
| [WK63](WK63-the-reference-disagreed.md) | The help and `openapi.yaml` lacked fields that the reference has |
| [WO1](WO1-the-word-list-changed-the-meaning.md) | A word list replaced rightly heard words |
| [X1](X1-the-audit-stops-at-a-damaged-export.md) | The audit gives no verdict on a run that has lost frames |
| [X2](X2-the-plans-before-the-first-frame.md) | A client that asks for the whole history without `epoch=` misses the first plans |
| [X3](X3-a-kill-is-dated-before-it-lands.md) | The audit blames a gateway for a frame that left while it was being killed |
| [X10](X10-a-restart-in-a-mute-repeats-speech.md) | A gateway that restarts in a mute publishes earlier speech again, and links nobody |
| [X11](X11-no-end-for-a-successor-without-frames.md) | A resumed client gets the link of a successor that has no frames, and never its `end` |
| [X12](X12-a-successor-dated-by-a-fresh-clock.md) | A successor's first frames are misdated if the announcement has gone |
| [X20](X20-a-link-into-the-next-meeting.md) | A gateway that was away at a close links a talker into the next meeting |
| [X21](X21-nobody-is-found-in-a-jam.md) | Speech is lost if every node reboots in a jam |
| [X50](X50-a-revocation-on-a-full-disk.md) | A revocation on a full disk is undone by any later restart |
| [X51, N130, N131](X51-a-restore-revives-tokens.md) | Restoring the proxy's folder brings back revoked tokens and replaced codes |
| [X52](X52-the-access-log-on-a-full-disk.md) | The access log lacks what was done while the disk was full |
| [X53](X53-the-proxy-sets-a-new-rooms-clock.md) | A proxy whose clock is ahead sets a new room's clock as far ahead |
| [X54](X54-refusals-with-other-statuses.md) | Two refusals have statuses that the API does not list |
| [X55](X55-a-node-that-starts-on-a-busy-machine.md) | A node that starts on a busy machine exits, and blames the sound's rate |
| [X56](X56-a-frame-behind-a-burst-of-saved.md) | A frame grows old, unmarked, behind a burst of `saved` |
| [X70](X70-a-stand-in-placed-by-its-neighbours.md) | The audit looked for a stand-in's frame in the wrong place |
| [X80](X80-a-repeated-correction.md) | A repeated correction replaces a later one |
| [X81](X81-a-search-that-is-not-whole.md) | A search misses new lines, and says that it is whole |
| [X82](X82-a-client-of-two-proxies-hangs.md) | A client of several proxies hangs for good |
| [X83](X83-erased-frames-called-damaged.md) | Erased frames from before a takeover are called damaged |
| [X84](X84-captions-before-a-mute-leave-the-screens.md) | The last captions before a mute leave the screens when the gateway is replaced |
| [X85](X85-captions-shown-twice.md) | Screens show a phrase twice after every proxy and archive server has died |
| [XC1, XC2](XC1-XC2-pages-stayed-at-a-useless-proxy.md) | Pages stayed at a proxy that was cut off, or that hung |
| [XC3](XC3-a-moved-phone-had-a-line-twice.md) | A phone that moved to the other proxy had its last line twice |
| [XC4](XC4-the-overlay-brought-old-lines-back.md) | The overlay showed its old lines again |
| [XC5, XC6](XC5-XC6-captions-skipped-what-no-line-had.md) | The next recogniser skipped sound that no line had |
| [XC7](XC7-an-output-opened-in-a-quiet-was-too-loud.md) | An output that was opened in a long quiet was 11 to 15 dB too loud |
| [XC8](XC8-the-mix-played-pauses-again.md) | The mix played talkers' pauses again, 5 s late and 30 dB too loud |
| [XC9](XC9-a-pages-export-never-ended.md) | A page's export hung for good if its proxy froze |
| [XC10](XC10-listen-quit-in-a-mute.md) | `micmesh listen` ended in a mute, on the word of a proxy that knew nothing |
| [XK1](XK1-a-change-of-rooms-dropped-an-erasure.md) | A change of the rooms file dropped an erasure that was waiting |
| [XK2](XK2-a-client-joined-under-a-wrong-date.md) | A client that joined while the room's date was ahead got no frame once that was mended |
| [XK3](XK3-a-revoked-node-kept-meetings-unsaved.md) | A revoked node kept every later meeting unsaved |
| [XK4](XK4-a-standby-added-speech-to-a-saved-meeting.md) | A standby added repeated speech to a meeting that was closed and saved |
| [XK5](XK5-a-mended-date-left-a-stale-summary.md) | After a date that was ahead had been mended, the room's summary stayed that of the future |
| [XK7](XK7-a-standby-published-a-closed-meeting-again.md) | A standby published a closed meeting's talkers again |
| [XO1](XO1-unplugged-microphones-kept-a-deleted-meeting.md) | An unplugged microphone's folder kept a deleted meeting |
| [XO2](XO2-a-named-microphone-got-a-revoked-node.md) | With `--microphone`, a working microphone got a revoked node |
| [XO3](XO3-a-restore-forgot-a-removed-room.md) | A restore forgot a room that had been removed |
| [XO4](XO4-commands-on-a-host-with-a-certificate.md) | On a host with a certificate, commands failed with a wrong explanation |
| [XO5](XO5-archive-server-examples-were-refused.md) | Two examples of `archive-server --help` were refused |
| [XO6](XO6-a-removed-room-kept-an-expired-meeting.md) | A removed room's gateway and nodes kept its expired meeting |
| [XO7](XO7-a-used-disk-joined-no-room.md) | A machine's microphones stayed in the room that its disk knew |
| [XO8](XO8-a-closed-meeting-went-on-across-an-upgrade.md) | Across an upgrade, a closed meeting still got 11 s twice |
| [Y1](Y1-a-useless-leader-kept-the-room.md) | A leader that could serve nobody kept the room from its standby |
| [Y2](Y2-an-end-after-a-takeover.md) | After a split, a stream that had been taken over also got an `end` |
| [Y3](Y3-every-talker-from-node-0.md) | A stream that no node remembered was fetched from node 0 |
| [Y10](Y10-erased-sound-was-fetched.md) | Sound that was erased while the gateway was away reached live clients |
| [Y11](Y11-a-leader-that-no-node-heard.md) | A leader that its standby heard, and no node did, kept the room |
| [Y12](Y12-a-second-takeover-in-a-split.md) | A split made a second takeover while the archive was away |
| [Y13](Y13-three-faults-of-the-explorer.md) | The explorer hid a wrong `end`, and raised two false alarms |
| [Y14](Y14-sound-from-before-any-gateway-is-misdated.md) | Sound from long before a time base's first gateway is misdated |
| [Y50](Y50-the-lease-outlasts-the-archive.md) | Frames that are published as the archive fails may have one copy |
| [Y70](Y70-a-takeover-trusts-a-rolled-back-archive.md) | A takeover trusted servers that had lost the last announcement |
| [Y71](Y71-hours-of-rescued-frames-stall-a-gateway.md) | Hours of rescued frames stall a gateway that has no keepers |
| [YO1](YO1-an-idle-close-closed-a-later-meeting.md) | A close in an idle room closed a later meeting |
| [YO2](YO2-an-earlier-stop-muted-a-later-meeting.md) | An earlier stop, learnt from the nodes, muted a later meeting |
| [YO3](YO3-a-close-ended-a-meeting-unmuted-since.md) | A close that stood ended a meeting that had been unmuted since |
| [YO4](YO4-a-mended-date-skipped-a-gateway.md) | A client that had joined under a wrong date still missed an earlier gateway's meeting |
| [YO5](YO5-a-removed-rooms-gateway-could-not-restart.md) | A removed room's gateway could not restart, so its nodes kept an expired meeting |
| [YP1](YP1-a-store-took-other-folders-for-rooms.md) | A server took other folders in its store for rooms |
| [YP2](YP2-a-join-passed-on-another-nodes-move.md) | A machine's join passed because some other node had been moved |
| [YP3](YP3-a-soft-answer-was-played-faint.md) | The mix played a soft answer 10 to 24 dB too faint |
| [YP4](YP4-a-screen-on-a-slow-line-kept-moving.md) | A screen on a slow line moved every 3 s, and showed no captions |
| [YP6](YP6-unplugged-keepers-were-emptied.md) | The host emptied unplugged keepers that had the only copy |
| [YS1](YS1-a-backlog-is-put-in-doubt.md) | Sound that a restarted host fetches from before a confirmed stop is put in doubt |
| [YS2](YS2-phones-sent-what-followed-a-close.md) | After a slow restart of a host, phones sent what followed a close |
| [YS3](YS3-a-restart-lost-a-waiting-remark.md) | A restart of `micmesh host` lost what a talker with no stream had just said |
| [Z1](Z1-a-drop-while-a-node-starts.md) | A drop in a node's first seconds misdated up to 38 s of its sound |
| [Z40](Z40-speech-twice-after-a-reboot-and-a-cut.md) | Speech comes twice if the gateway is cut off just after every node has rebooted |
| [ZL1](ZL1-a-standing-close-closes-a-later-meeting.md) | A close that no gateway got can close a later meeting |
| [ZL2](ZL2-a-machine-in-two-rooms-did-not-start.md) | A machine whose microphones were in two rooms did not start |
