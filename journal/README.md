# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Where a
rival was built and lost, the file names the commit that still holds it. Figures belong to the commit and the rooms that
they were measured on; the current ones are in [docs/figures.md](../docs/figures.md). Each page's first line says whether it is
current, or names the page that replaced it.

The commits between f19b7a90 (version 0.4.1) and 17097e7d were squashed into 8b4900a2 and 17097e7d. The pages of that round still name them, and git no longer
knows those names. Their code is that of 17097e7d, or an earlier form of it.

## Ten pages to read first

1. [tracker.md](tracker.md): how talkers are found, and why one textbook method beat 163 conditions.
2. [learned-filter.md](learned-filter.md): the filter that makes the gain.
3. [filtered-signals.md](filtered-signals.md): what nodes send each other, and how far that is DANSE.
4. [spent-streams.md](spent-streams.md): what the promise of 1 dB costs, and why it is still missed.
5. [one-reconciler.md](one-reconciler.md): how the record is made whole.
6. [stops.md](stops.md): why a mute holds through crashes and splits.
7. [mirror.md](mirror.md): how a standby takes over within a frame.
8. [one-ladder.md](one-ladder.md): what a room gives up when it lacks processor time.
9. [where-the-time-goes.md](where-the-time-goes.md): the whole venue beside its limits.
10. [peers.md](peers.md): where other methods win.

## The sound, in the order of its way

| File | What was decided |
|---|---|
| [time.md](time.md) | Room time comes from radio beacons alone, by a filter that follows the quickest of them. |
| [dozing.md](dozing.md) | While multicast is held for a dozing client, nodes read the time from each clump of beacons, and nothing is filtered. |
| [tracker.md](tracker.md) | Two small nets and a textbook tracker replace the hand-written rules for finding and following talkers. |
| [identity.md](identity.md) | A track is a place and a talker is a person. Heads embed the voices that they filter, and one module on the coordinator maps the one to the other. |
| [hypotheses.md](hypotheses.md) | The coordinator keeps rival accounts of who spoke where, so a mistake does not last, and heads run CAM++ itself. |
| [shared-places.md](shared-places.md) | A stream waits while another has its track, and turns are cut where the voice changes. |
| [speaker-net.md](speaker-net.md) | Training the whole speaker net on filtered and coded sound, briefly and with no GPU, did not beat the shipped one. |
| [wide-rooms.md](wide-rooms.md) | One wide sampler draws every training room, and the association net learns by playing the real tracker. |
| [loudspeakers.md](loudspeakers.md) | Loudspeakers are one source, and their holder is the mouth that is heard before them. The filter needs no source for them. |
| [holders.md](holders.md) | A rest weighs what would leak in, a mouth is found over its turn, far talkers are told apart by their paths, and a desk goes round the filter. |
| [first-words.md](first-words.md) | A stream opens with backfill, fetched before it is published; captions show each phrase once. |
| [opening-streams.md](opening-streams.md) | A new stream's first words are hurried even in a starved room, and a node loads its nets at boot. What is left of a venue's late start. |
| [codec.md](codec.md) | One DCT and one step a block: the filter needs the waveform, and many coarse signals beat a few fine ones. |
| [air.md](air.md) | Nodes send in turns, heads ask again for little, and a narrow channel is met with rations. |
| [air-ceiling.md](air-ceiling.md) | The gateway meters what a room offers, and what is worth least gives way before 4 Mbps. |
| [breaking-the-ceiling.md](breaking-the-ceiling.md) | What a tester did to that meter and to the guard's kernels, and how a full room never caught up. |
| [lost-gain.md](lost-gain.md) | The choice of senders hardly matters. Fallbacks are sent early, and quiet rivals sleep in a filter. |
| [look-ahead.md](look-ahead.md) | Frames straddle blocks, so that one is complete after 96 ms and not 128. |
| [learned-filter.md](learned-filter.md) | One recurrent network mixes long, short and diffuse covariances, and foretells its own risk. It replaces the filter and guard of 0.2. |
| [filter-in-wide-rooms.md](filter-in-wide-rooms.md) | Training the filter on in wider rooms made it worse in ordinary ones; the mean of the old and new weights beats both. |
| [guard-on-the-mesh.md](guard-on-the-mesh.md) | The risk head is calibrated on what real heads saw, blends go, drowned frames are muted, and rests stay open by default. |
| [clearer-member.md](clearer-member.md) | Most of the filter's risk is that another microphone leads, so a knock at the reference is left to a clearer member. The guard's other prices are at their limit. |
| [clear.md](clear.md) | Predicted late echoes go through the frame's own filter, so the clear signal needs no second filter and no more delay. |
| [lone-talker.md](lone-talker.md) | A lone talker loses 4.5 dB to the guard, under 3 to the filter and 0.1 to the codec. No cheap change to the filter helps. |
| [danse.md](danse.md) | Nodes with several microphones fuse them by relaxed, simultaneous DANSE steps. It converges, and gains little. |
| [danse-between-groups.md](danse-between-groups.md) | One fused signal from each other group is a setting, with its own weights. It converges, and is 1.4 dB behind using every sender. |
| [filtered-signals.md](filtered-signals.md) | Members send their signals through the heads' Wiener weights. It saves air, and adds no gain. |
| [seams.md](seams.md) | A frame with no margin waits for its microphone's next, and room time runs at the mean of the crystals. |
| [silent-doubles.md](silent-doubles.md) | A stream that may pass for another person's ends, so that it is not silent through their turns. |
| [bridge.md](bridge.md) | Phones are kept in step and levelled from their sound alone. Chirps would gain nothing. |
| [one-learned-choice.md](one-learned-choice.md) | One small model foretells each frame's risks, and the cheapest form goes out. It replaces doubts, rests and purity. |
| [spent-streams.md](spent-streams.md) | A stream that can neither cover a risk nor safely be silent ends. The trials of the learned choice against the hand rules. |
| [the-purse.md](the-purse.md) | A stream's sound is counted where it is published, and no head mutes a known risk to keep it pure. |
| [breaking-the-purse.md](breaking-the-purse.md) | What a tester did to that on real processes, beside the last version, and what counting a jam had broken. |
| [breaking-the-learned-choice.md](breaking-the-learned-choice.md) | A new head took an old stream for spent, and a new coordinator linked a spent one to a stranger. What held, and what was not tried. |
| [noisy-microphones.md](noisy-microphones.md) | A microphone is noisy only if its own floor drowns its own speech. |
| [small-rooms.md](small-rooms.md) | With two to four microphones, `separate` decides anew who spoke when. |
| [changing-rates.md](changing-rates.md) | A file's true rate is followed when it changes partway. |

## Faults

| File | What was decided |
|---|---|
| [failover.md](failover.md) | Coordinators are not voted for, and a neighbouring head stands in for a dead one. |
| [one-author.md](one-author.md) | A stream's id is made from its gateway's term, so a successor needs no claim or vote, and opens linked streams at an announced frontier. |
| [publishing.md](publishing.md) | A frame is published as soon as it is chosen, and saved behind. What is still late is the gateway's own deafness. |
| [lateness.md](lateness.md) | The gateway asks again only once the queue has drained, and jams and outages end sooner. |
| [segments.md](segments.md) | The archive is a union of immutable segments, filed by the time of capture, so it needs no agreement and no index of its own. |
| [tiers.md](tiers.md) | NATS holds the last day, and each server moves older sound to a store of encrypted objects. |
| [storing-less.md](storing-less.md) | Frames are stored as they were coded, which takes far less room than FLAC. |
| [exact-decoder.md](exact-decoder.md) | A coded frame gives the same samples on every processor. |
| [full-servers.md](full-servers.md) | A full server is offered one segment at a time, so that erasing and repair no longer read all that it lacks again and again. |
| [breaking-the-archive.md](breaking-the-archive.md) | An attempt to make the store and the proxies lose or leak sound. |
| [holes.md](holes.md) | A stream steps over a moment that only a silent node can have, and a takeover in doubt has no frames. The explorer's latest runs. |
| [resuming.md](resuming.md) | A client's place in each stream is held against all that is known of it, and plans are paced so that frames show which it has had. |
| [calendar.md](calendar.md) | A room has one clock: successors keep their predecessor's time, and the proxy dates its orders by it. |
| [orders.md](orders.md) | Orders are facts that every holder merges by union, and they name sound by its take and not by its date. |
| [crossed-orders.md](crossed-orders.md) | An order is given again only if it has overruled one that it missed. |
| [cost-of-orders.md](cost-of-orders.md) | What orders cost in time and in lines, and why they are not half the size. |
| [proxies.md](proxies.md) | Clients move on between proxies, and a retried order acts once. |
| [two-paths.md](two-paths.md) | A client reads two proxies at once, and takes the first copy of each event. |
| [splice.md](splice.md) | The proxy resumes each client at the next gateway, and keeps its connections to gateways open. |
| [breaking-the-orders.md](breaking-the-orders.md) | An hour's attempt to make those destroy or leak a meeting, and what it found. |
| [plan-log.md](plan-log.md) | Nodes log the plans and heads who spoke, so a gateway fetches what an outage owes, with its names. |
| [explorer.md](explorer.md) | Faults that last, a liveness check, and every run of them. |
| [life.md](life.md) | Seeded stories of whole meetings among wrong dates and restores, what their oracle excuses, and every run of them. |
| [security.md](security.md) | Every datagram is sealed and bound to room time, which a station takes only from a fresh challenge. |
| [trust.md](trust.md) | A MAC for each listener on frequent messages and a signature on rare ones, for 6% of airtime and of CPU; and the gateway's signed roster as the only register of nodes. |
| [room-track.md](room-track.md) | Every moment of listening is saved, as one bare microphone. |
| [one-reconciler.md](one-reconciler.md) | The settled spans are stored, and one pure function says what the record lacks. |
| [absent-microphones.md](absent-microphones.md) | Nothing is final without half of a meeting's microphones. |
| [breaking-the-quorum.md](breaking-the-quorum.md) | What a tester did to that wait, and how a later meeting had ended it. |
| [remarks-under-a-voice.md](remarks-under-a-voice.md) | A remark is linked only if its microphone has mostly its own voice. |
| [stops.md](stops.md) | A stop stays on each node's disk until a start has lifted it. |
| [only-a-seal-destroys.md](only-a-seal-destroys.md) | A gateway only adds, reads and withholds. |
| [positions.md](positions.md) | Every query of the live API is translated into one position. |
| [unproved-sound.md](unproved-sound.md) | A phone's sound of unproved place or time is saved, and withheld. |

## Running it

| File | What was decided |
|---|---|
| [cpu.md](cpu.md) | A node's cost is its cold calls, not a hot loop; and a starved room makes do with two heads. One machine carries 480 nodes in full. |
| [overload.md](overload.md) | Late is neither dead nor a full radio. A starved room waits longer and wakes less, down to single microphones. |
| [a-room-in-one-core.md](a-room-in-one-core.md) | What the work on speed gained in all, what it cost in sound, and what is left. |
| [fused-filter.md](fused-filter.md) | The filter runs on native kernels, with covariances in 16 bits. |
| [two-heads.md](two-heads.md) | Two nodes filter for the whole room, and cover for each other. |
| [coordinator-cost.md](coordinator-cost.md) | The tracker's and identity's arithmetic is native. |
| [crowded-machines.md](crowded-machines.md) | With hundreds of nodes on a machine, the lab gives each the priority of its role. What still makes a venue collapse. |
| [one-ladder.md](one-ladder.md) | One controller picks how much a starved room does. Priorities by role helped, but were unsafe. |
| [covering-stalls.md](covering-stalls.md) | Stolen time is no load, a stalled head waits briefly, and both heads of a pair send every frame. |
| [roles.md](roles.md) | Roles follow each node's speed, link and power, and shedding follows the load. |
| [native-routine.md](native-routine.md) | A calm node takes its steps in C, and wakes Python for news. |
| [node-cost.md](node-cost.md) | A node steps only what is due, and opens routine datagrams natively. |
| [cost-of-a-room.md](cost-of-a-room.md) | A room has no hot spot. A napping partner loses 0.9 dB, and huge pages save little. |
| [delay.md](delay.md) | A frame's delay by stage. An earlier look by the gateway won 10 ms. |
| [looks.md](looks.md) | A gateway looks when frames usually come, calm or starved, and gives them up sooner only for common delays. |
| [breaking-the-cover.md](breaking-the-cover.md) | What a tester did to stalled rooms and the late marks, and how a mark had chopped an output. |
| [calm-nodes.md](calm-nodes.md) | Calm nodes skip a little work. Sleeping through others' plans saved too little for its risk, and compiling a node's Python costs a fifth more. |
| [resting-streams.md](resting-streams.md) | Resting streams are a tenth of a room. The guard's small numpy calls become kernels, and a faster Python gains nothing. |
| [gateway-cost.md](gateway-cost.md) | A steady gateway wakes seldom, and the lab's relay is in C. |
| [copier.md](copier.md) | A child of the proxy copies live sound, and decides nothing. |
| [separate-speed.md](separate-speed.md) | `separate` does less work, on several cores. |
| [breaking-the-cheap-room.md](breaking-the-cheap-room.md) | An attempt to break the native routine, the roles and the gateway's slower beat. |
| [doctor.md](doctor.md) | A room examines its own network, clocks and microphones. |
| [breaking-the-fast-room.md](breaking-the-fast-room.md) | An attempt to break two heads, sleeping spares and the native code. |
| [scale.md](scale.md) | 1,800 nodes on 16 machines: rooms share only the door and the archive, and what would break first at 300. |
| [long-runs.md](long-runs.md) | Each station's own memory is counted on virtual time, and stayed flat for eight hours in a very small room. |
| [clearance.md](clearance.md) | One check lets each byte leave for a token, a stop outlasts its connection, and no file is written on the proxy's loop. |
| [breaking-the-clearance.md](breaking-the-clearance.md) | A try at those fixes on real processes: a close that was given up reached the next meeting. |
| [front-door.md](front-door.md) | The front door copies bytes unread, and clients share one list of events in place of a queue each. |
| [front-door-attack.md](front-door-attack.md) | Roles, codes, floods and mute held under two independent attacks. What they found is mended, but for two small things. |
| [slips.md](slips.md) | Dropped blocks in a recording are found by matching each second against the room's recent pattern of paths. |
| [what-an-erasure-names.md](what-an-erasure-names.md) | One function gives an erasure and its preview, and the room track goes with the order. |
| [breaking-the-erasures.md](breaking-the-erasures.md) | An attempt to make an erasure take more than its preview, and `verify` fail a sound venue. |
| [breaking-twins-and-stops.md](breaking-twins-and-stops.md) | A try at the verdict of a twin, the stop of a host, and `separate`. |
| [erasing-remarks.md](erasing-remarks.md) | An erasure doubts only the nameless remarks that its voice and place do not clear. |
| [speech-once.md](speech-once.md) | Speech that no head gave to a talker is exported once. |
| [one-leader.md](one-leader.md) | Only the side of a split with most of the nodes goes on. |
| [mirror.md](mirror.md) | A standby mirrors its leader by wire, and takes over within a frame. |
| [twin-cost.md](twin-cost.md) | A twin sleeps through the radio, says its term first, and spares the nodes a takeover's aftermath. |
| [false-takeovers.md](false-takeovers.md) | A twin calls the roll before it takes over, and a leader's beats need no interpreter. |
| [two-versions.md](two-versions.md) | A station hears the protocol's versions next to its own, and negotiates nothing. |
| [no-better.md](no-better.md) | A twin weighs each fault of its leader against its own radio, cable and stalls. |
| [who-leads.md](who-leads.md) | Only a twin's own stalls lengthen its wait, and a leader loses the room for late frames that its twin would not make. |
| [writing-early.md](writing-early.md) | In a jam nodes write their sound sooner. Writing always would double what a spare costs. |
| [breaking-the-mirror.md](breaking-the-mirror.md) | What a tester did to the mirror, the splice and the two paths on real processes, and what that found. |
| [breaking-the-roll-call.md](breaking-the-roll-call.md) | What a tester did to the roll call, the native beats, an old node and the priorities for a crowd. |
| [breaking-the-judge.md](breaking-the-judge.md) | What a tester did to the new judge and the short takeover on crowded cores, and why a twin of 0.5.0 went the slow way. |
| [breaking-the-ladder.md](breaking-the-ladder.md) | What a tester did to the ladder and the filtered signals on real processes, and why priorities by role were taken back. |
| [phones-backlog.md](phones-backlog.md) | A device keeps minutes, and sends only what has been answered. |
| [following.md](following.md) | A recording that slips every few seconds is followed frame by frame, and short files are joined where the sound agrees. |
| [folders.md](folders.md) | Every track of a folder is read by its content, and the pieces are laid on one timeline. |
| [library.md](library.md) | `micmesh.separate` runs the mesh's stages in a plain loop, with no radio and no lab. |
| [late-cards.md](late-cards.md) | Uneven sound was taken for a slipping clock and a congested radio. A fixed delay is found from the first seconds of sound, and still costs 2 dB. |
| [sound-cards.md](sound-cards.md) | Cards are recorded at their own rate and known by their place, and one machine's room needs no network. |
| [clocks.md](clocks.md) | The fixes to clocks and sound cards, checked again, and every breach in ten rooms of late cards. |
| [virtual-desk.md](virtual-desk.md) | A virtual desk feed takes the loudspeakers' echo out of the clear signal. |
| [recogniser.md](recogniser.md) | Moonshine writes the drafts, and Whisper the final text. |
| [transcripts.md](transcripts.md) | Transcripts are stored beside the sound, and captioners run anywhere. |
| [deliverable.md](deliverable.md) | An export has a folder that can go to a client. |
| [breaking-the-transcripts.md](breaking-the-transcripts.md) | An attempt to make transcripts, links and exports lose or leak words. |
| [gate.md](gate.md) | One gate mutes a resting stream for captions, outputs and exports, and adds no delay to the mix. |
| [meetings.md](meetings.md) | The proxy owns the meetings, nodes listen under a lease, and a gateway's secrets open only its own room. |
| [pages.md](pages.md) | No redraw takes a field that is being typed in, and a node can be marked as off. |
| [audience.md](audience.md) | 500 readers and all the outputs cost a room under a millisecond, because the heavy work is in child processes. |
| [outside-the-lab.md](outside-the-lab.md) | A multicast socket for each topic, and a sample clock fitted to the times at which sound arrives. |
| [phones.md](phones.md) | How phones join and send their sound, and every run with real browsers. |
| [venues-without-root.md](venues-without-root.md) | No program raises its priority. A room's profile is flat, so it stays just over one core. |
| [the-whole-venue.md](the-whole-venue.md) | All 30 rooms on several machines, with the power of a proxy and of an archive server cut. |
| [where-the-time-goes.md](where-the-time-goes.md) | The whole venue beside its limits: what machines and roles do and wait for, and why the last rooms are last. |

## Measuring it

| File | What was decided |
|---|---|
| [wifi-model.md](wifi-model.md) | The model of Wi-Fi, for real processes too, and how far it agrees with ns-3. |
| [lab.md](lab.md) | One model of the radio and of faults serves both virtual time and real processes. |
| [rooms.md](rooms.md) | A room's absorption is found by measuring its RT60, and a talker's images are worked out when asked for. |
| [moving-talkers.md](moving-talkers.md) | A swaying talker is twelve responses by direction, as hard to null as the exact room. |
| [real-rooms.md](real-rooms.md) | Each hazard of a real room costs about what it did in another simulator; a lectern costs less, and clatter more. |
| [checker.md](checker.md) | Frames are placed in true time by a curve through anchors, so that a fit cannot explain errors away. |
| [stricter-checker.md](stricter-checker.md) | Three more breaches are caught, and where a figure can be read in two ways, both are shown. |
| [day.md](day.md) | The benchmark is a day of 100 drawn rooms. A real day went from -1.7 dB with 0.2 to 9.2, and a tidy one from 8.7 to 11.5. |
| [live-path.md](live-path.md) | A gateway leads from the nodes alone, journals its last seconds, and finishes a stream that is far behind in the background. |
| [peers.md](peers.md) | Seven other methods on rooms of the real day, each tuned and given the truth's help, and where they win. |
| [versions.md](versions.md) | The first whole version beside the present one, and the long runs. |
| [audit.md](audit.md) | A second checker, with rooms and clients of its own, was written from the documents alone. |
| [audit-0.3.md](audit-0.3.md) | With moving talkers and lasting faults the audit made 23 findings. No saved frame was lost, but no run was clean, and 0.5% of frames miss the 1 dB promise. |
| [audit-0.4.md](audit-0.4.md) | The checkers excuse a missing frame only if faults took its every copy, and the explorer softens no fault. Every run is listed. |
| [bugs/](bugs/README.md) | Every bug since 0b20f5c, with its state, its cause, its test and the cost of its fix. |
| [attacks.md](attacks.md) | Others tried to break those fixes: what broke, what held, and what was not tried. |
| [fixes.md](fixes.md) | What those fixes did to the sound, in 40 paired rooms. |
| [promise-checks.md](promise-checks.md) | The independent check of the promises: every run, with each broken promise and its bug. |
| [promises-0.5.md](promises-0.5.md) | That check for 0.5, with the room track and the twin. No saved frame was lost, and no run was clean. |
| [testers-0.5.1.md](testers-0.5.1.md) | What three testers of 0.5.0 checked, what held, and the leads that they had no time for. |
| [breaking-the-testers-fixes.md](breaking-the-testers-fixes.md) | An attempt to break the fixes of their finds, and why the stubbed audit lacked saved frames. |
| [changed-checks.md](changed-checks.md) | Every check that changed was reviewed, in three rounds. Most weakened ones are restored; the rest are listed. |
| [floods.md](floods.md) | No flood makes a frame late, and one kind still slows a mute. |
| [hostile-clients.md](hostile-clients.md) | Attendees get a process of their own, every client gets a share, and a background job that dies ends its process. |
| [erasure.md](erasure.md) | A talker is erased by erasing their moments from every stream. That leaves 3 words of 2,231, and takes half of the others' speech. |
| [order.md](order.md) | The rare `order_jump` was a stray anchor in the checker. One cause of `order_degraded` was the square band edges of the codec. |
| [feature-times.md](feature-times.md) | Each feature is timed through each interface, and the process that cuts clips is kept. |
| [quick-tests.md](quick-tests.md) | Which tests `make test` runs, and how the slow ones share the cores. |
| [old-words.md](old-words.md) | The words of the pages up to version 0.2. |
| [ci-lanes.md](ci-lanes.md) | CI's lanes, and how its workers are kept apart. |
| [chance-failures-of-hosts.md](chance-failures-of-hosts.md) | Why tests of `micmesh host` and of phones failed by chance. |
| [proxy-races.md](proxy-races.md) | Races in the tests of the proxy, the pages and the client. |
| [chance-failures.md](chance-failures.md) | CI failed by chance through races, and not load. |
| [keyed-draws.md](keyed-draws.md) | The radio draws its losses by link and time, so that a seeded room stays the same. |
| [time-in-files.md](time-in-files.md) | `separate` checks the time of files and channels by their sound. |
| [figures-0.5.md](figures-0.5.md) | Every run behind the figures of version 0.5, and the figures of the builds before it. |
| [site-races.md](site-races.md) | Races in the tests of sites, power cuts and the lab. |
| [stalls.md](stalls.md) | Tests on the real clock have the machine in turn, and are tried on one that stalls. |

## Replaced

These designs are gone. Their pages still say what was tried, and why.

| File | What was decided |
|---|---|
| [grouping.md](replaced/grouping.md) | Talkers are found by lasting fingerprints of coherence in 60-byte sketches, not by factoring a matrix. |
| [voices.md](replaced/voices.md) | A small net, distilled from CAM++, tells voices apart. |
| [walking.md](replaced/walking.md) | Who a new place is, is a matter of chances; a stream whose talker may be speaking elsewhere is not muted. |
| [filter.md](replaced/filter.md) | Small nets, told each talker's direct path, take the place of EM in a time-varying Wiener filter. |
| [guard.md](replaced/guard.md) | A learned estimate of each frame's risk picks between the filter, a blend, the plain microphone and silence. |
| [guard-price.md](replaced/guard-price.md) | The guard is told where the removed sound came from; beyond that, only more rooms made it cheaper. |
| [heads.md](replaced/heads.md) | A head's algebra stays in registers, and between turns a lookout lets it sleep. |
| [archive.md](replaced/archive.md) | The archive's servers are independent replicas, since Raft let a stale majority throw saved audio away; tombstones and a scrub. |
| [gateway-failover.md](replaced/gateway-failover.md) | A frame is published only once two keepers have echoed its choice, at a cost of 12 ms; a slate tells a successor what never was. |
| [protection.md](replaced/protection.md) | The keepers acknowledge a fallback ahead of need, and repairs go only to speech. The gateway's own deafness sets the floor. |
| [saving.md](replaced/saving.md) | Four keepers overhear and sync every frame, ahead of an archive on JetStream. |
| [peers.md](replaced/peers.md) | The peers of version 0.2 got perfect clocks, no loss and the truth's help, and were tuned in tidy rooms. |
| [purity.md](replaced/purity.md) | A guard counts the other sound that its stream has sent, and prices the next leak by it. Backfill, rests and lost frames keep out a voice from loudspeakers. |
| [sure-streams.md](replaced/sure-streams.md) | A stream is silent only while it is sure of its talker. |
| [paused-streams.md](replaced/paused-streams.md) | Ending a stream between turns was tried, and taken back. |
| [unsure-streams.md](replaced/unsure-streams.md) | A stream that has to mute a doubt ends. |

## Rules that came of the bugs of 0.4

| File | What was decided |
|---|---|
| [catalogued-texts.md](catalogued-texts.md) | A server catalogues its corrections. |
| [checked-dates.md](checked-dates.md) | What checks a new leader's date after a power cut. |
| [corrections.md](corrections.md) | Corrections belong to the sound. |
| [libraries.md](libraries.md) | What the archive assumes of obstore, S3 and NATS. |
| [owed-speech.md](owed-speech.md) | Speech that no stream has carried is owed. |
| [second-copy.md](second-copy.md) | Which frames wait for a second copy. |
| [slow-servers.md](slow-servers.md) | Only upkeep waits for a slow server. |
| [who-may-take-an-order.md](who-may-take-an-order.md) | Who may take an order. |
