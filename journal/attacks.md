# Attacks on the fixes

## Sound, clocks and names
**What broke.**
- [G1](bugs/G1-A10-where-the-talker-was.md) did new harm when nodes were cut off during an outage: up to 75% of a talker's sound was fetched from a poor node. Mended.
- [G2](bugs/G2-dropped-samples.md) did new harm on a busy machine: a source that was 4 to 20 ms late for ten seconds in twenty lost 12 s of 150. It now loses 0.1 s, and drops of under 10 ms are open again.
- A drop while a node starts misdated up to 38 s: [Z1](bugs/Z1-a-drop-while-a-node-starts.md). Mended.
- [F3](bugs/F3-an-unheard-double-stayed.md) ended a silent talker's stream in 3 of 12 kinds of fault. Each new stream was linked, so that is kept as its cost.

**What held.**
- No simulated source of 29 kinds made a node exit: bursts, stalls, starvation, and errors of rate up to 0.09%. One whose delays average 30 ms is still misdated by over 10 ms, as it was, and loses 4 s of 150 if that begins suddenly.
- In three calm rooms, none of 383 phrases went under "Someone". In Chromium the attendee's page shows that name on just the right lines.
- In one outage, with the real recogniser, `Claims` left out only copies. Four threads neither stalled nor left a draft. In two runs with faults, each talker's erasure overlapped every line under "Someone" from their streams' time.
- On speech that rose or fell by 20 to 35 dB, the new cutter captioned at least as much as the old. It does send a bare microphone's noise to the recogniser, which made no words of it.
- A talker who walks to another's seat is heard on that seat's track, at most 0.8 s later with `two_people` than without. That was the tracker alone.

**Only read:** held samples at a mute, which the gate judges by their own time, and a torn `card-delay` file. **Not tried:** a real sound card, an alarm that clips only a few nodes, the archivist's
page, whole rooms in which people change seats, and the fixes of G3 to G5, G7, G11, E7, E9, E13, E15, F2, H2, H6, H7, H10 and H11, beyond their own tests.

## Destroying saved sound

**What broke.** Each is mended, and the first four each destroyed sound that nobody meant to lose.
- `settle --erase` took the next meeting too, and a repeated one deleted a whole meeting: [M10](bugs/M10-a-verdict-took-another-meeting.md).
- A gateway that booted a day behind made restarted servers sure of a meeting that they lacked, and erasing one talker took all of it: B19 again.
- An upgrade expired the meetings of a room whose clock was behind: [M12](bugs/M12-an-upgrade-expired-a-room-that-was-behind.md).
- A wrong link from before the order erased two people: the rest of H4.
- After a restore with the proxy's date behind, a meeting's span held the next meeting: [M15](bugs/M15-a-restored-meeting-swallowed-the-next.md).
- An old tombstone of the whole room still covered new sound: [M13](bugs/M13-an-old-tombstone-took-the-future.md).
- Of over 100 overdue meetings, the oldest were served: [M11](bugs/M11-only-a-hundred-were-withheld.md).
- `archive delete` left sound after a kill, and exited with 0 with the end of its span unsaved: [M14](bugs/M14-archive-delete-left-sound.md).

**What held.**
- On three full real servers, two deletions and a scrub raced a writer, and were killed just after removing a copy. In 36 such rounds every frame that was to stay had two copies.
- A real room of 0b20f5c lost its archive for 15 s, and then its power. This version read its folder, rescued all 15 s from its keepers with every digest right, and deleted that meeting and no other.
- Of 900 mixtures of a restore, a wrong date at the proxy, orders with no gateway, a restart and an absent archive, none destroyed another meeting. Four showed M15.
- In Chromium the page plays a line of each joined stream, and then erases them all or only withholds them, as the person answers.
- The list in docs/internals/archive.md has every call that makes a tombstone or removes a segment, now that it names the erasing that begins before a tombstone fits.
- The first tests of B1 to B19 pass, 33 of 34 once a moved constant is renamed. The other limits a process that is no longer NATS. So did the six stories of deletion with real nodes.

**A limit.** Servers on one machine keep the `max_age` that 0b20f5c gave them until a gateway of this version has run for 30 s. So the first start after an upgrade must have the right date.

**Only read:** `Union.taken`. **Not tried:** servers on different machines.

## Access, floods and outputs
**What broke.**
- [D8](bugs/D8-two-crystals-confirm-room-time.md): after a blackout, a stolen node's recording made the honest nodes swear to an old time, and the room's clock went back: [S11](bugs/S11-a-recorded-announcement-sets-the-clock-back.md). Partly mended.
- [D13](bugs/D13-no-meeting-no-history.md): a backup whose meeting was open gave an `audio` token every later meeting. Mended.
- Of 400 mutated WHEP offers, four held the encoder for 1.6 to 2.2 s, and an offer could make the host probe any address: [S10](bugs/S10-a-whep-offer-probes-and-stalls.md). Mended.
- A delayed Unmute undid a later Mute: [S13](bugs/S13-an-unmute-that-was-held-up.md). Mended.
- [S2](bugs/S2-a-flood-from-the-operators-address.md) was worse than was known: a flood that never pauses blocked mutes from its own address. Partly mended.
- [D11](bugs/D11-rosters-remember-removals.md): in 2 of 200 drawn stories of restores, replays and revocations, a leader and its standby kept different rosters. Now none of 600 does. No revoked node got back in.
- [L6](bugs/L6-strangers-at-enrolment-and-ports.md) did new harm: for a minute after an older version had stopped, `micmesh host` said that its port was taken. Mended, as are slips in `--hosts` ([S12](bugs/S12-hosts-that-are-no-names.md)).
- [S1](bugs/S1-reports-in-small-parts.md): a meeting of 6,800 streams let one report take 0.9 s. It now takes 0.12 s.
- [L2](bugs/L2-late-senders-taken-for-a-queue.md) stays degraded from 6% of loss, where a tenth was claimed. Open.

**What held.**
- 2,400 TLS handshakes, on both event loops: honest, dribbled, cut, damaged or followed by junk. Every honest one was served, nothing was logged, and no file, seat or queue was left.
- Every flood from 200 addresses ([floods.md](floods.md)).
- An older version's folder under the new `micmesh host`: the same link, and its meeting, which had no sound, was listed and deleted over TLS.
- In Chromium, a page at another port could not close, mute or hear a room that has no token, or strike a fault in the lab. A title with markup stayed text.
- Relieved heads lost no frame and kept one stream when two heads or all were slow, or the stand-in or the coordinator died.
- Against 54 pairings of a jam and a radio, the allowance for late senders left a queue of over 30 ms for at most 1% more of the time. With 20 ms of jitter a room can stay at level 5, with or without it.
- This area's tests with real processes passed twice, four at a time beside three busy loops on three cores. There the recogniser took 10 to 37 s for a phrase of 10 s,
  so its watchdog would restart it, and say so. It could not have kept up.

An offer that bundles a medium which it lacks makes aiortc log a traceback. It ends only that session, and leaves no socket.
**Only read:** the encoder's watchdog, and the fixes of E3, E4, E10 and I3. **Not tried:** a recording played straight to a standby, what a WebRTC peer sends after its handshake,
floods of the lab's service, which has none of the proxy's limits, and the fixes of E8, E14, I5, I10, J2, J3, J5, J7 to J12, J14, L7 and L14, beyond their own tests.

## Mutes and closes
**What broke,** all mended, and all first shown on virtual time or with a scripted gateway:
- A pause was kept if it [ended within 0.8 s](bugs/R10-a-short-mute-was-kept.md), or if the proxy [died as it ended](bugs/R11-a-missed-stop-died-with-the-proxy.md). Its [captions](bugs/R13-captions-of-a-missed-mute.md) were shown while the archive was away.
- A stolen gateway could leave its successor [beyond any order](bugs/R12-a-revision-that-could-not-be-outbid.md), a mute too.
- Speech that nobody had muted was hidden by [a standby](bugs/R14-a-standby-withheld-what-was-kept.md), and by [a late stop](bugs/R15-a-slow-stop-hid-what-followed.md).
- A missed mute was replayed beside 300 other erasures, which is [M11](bugs/M11-only-a-hundred-were-withheld.md).
- A client that waited for a gateway with no node was told that it did not answer. It is now told why, and is served once the gateway leads.

**Every play with real processes.** Two ran at once on three cores, often beside tests. The load is that of the whole machine, which has 32.

| Story | At 575a163, load 24 to 51 | With R10 to R15, load 25 to 56 |
|---|---|---|
| A mute while the proxy cannot reach the gateway, with a desk, a phone and an export | No frame of it anywhere | The same |
| A mute through a gateway that has lost its roster and its radio | Not confirmed, which is true | The same |
| A mute through a gateway whose clock is an hour behind | Nothing earlier erased | The same |
| The proxy's folder restored a meeting later | Both meetings whole | The same |
| The proxy's date a year ahead | Kept, and in doubt | |
| The gateway's date a year ahead | Kept | |
| A deletion while the gateway's clock is behind | Erased | |
| An expired meeting's last minute | Not served | |
| Long paths and 1,100 idle connections at the gateway | No frame late; the mute confirmed | |
| Volleys of chunks and of TLS greetings at the proxy | No frame late | |
| A mute and an unmute in a split | Clean | Clean |
| A mute in a split, with one battery flat | Clean | Clean |
| A revocation, a close and a new meeting in a split | Clean | Clean, but see (1) |
| A mute and an unmute while the only gateway is unplugged | Clean | Clean |
| A mute while the leader is unplugged | Clean | Clean |
| A standby that has missed a mute | Clean | Clean |
| A standby that has missed a close, with the proxy off | Clean | Clean |
| Eleven mutes of under 0.8 s, three of them across a cut cable | | Clean |
| A mute and an unmute while the gateway is off; every node then reboots | | No frame of the mute; **not clean** (2) |
| The same with the archive off too, and the proxy back last but one | | Clean |
| In a split, the proxy restarts in a mute and again just after it | | Clean (3); with a longer split, **not clean** (4) |

1. Eight seconds after the heal both streams ended, and 0.3 s is in no stream. No order came then, and the nodes reported congestion. It is very likely [R30](bugs/R30-a-node-denied-sound-that-was-held-up.md).
2. `Client.frames` repeated 27 ms at the takeover, where 20 are allowed. Room time had begun anew, so the new stream's frames lie between the old one's. That is [R31](bugs/R31-a-seam-where-room-time-began-anew.md), and open.
   In this story and the next, a second on each side of the mute was erased with it, which is [A1](bugs/A1-every-node-reboots-in-an-outage.md)'s cost.
3. The open meeting's clients were held for 11.5 s, in both plays, and then got all that they had missed. The proxy waits for its first look at the archive, which was out of reach.
4. Ten frames were `lost` 10 s after the heal, within 5 s of the nodes' logging that their sound had slipped. Tests were running on the same cores.

**What else held.** Five safeguards were taken out in turn (I2, I6, D7, D9, R2), and L9's test was run on the old source. Each test failed. The tests of missed mutes passed three times beside two stories.

**Only read:** a stale roster, which can confirm a mute for the few seconds until a node corrects it; a stolen node's replay of an old stop; a stream that holds two meetings; and the 2.4 s in which a missed mute is heard live, which remain.
**Not tried:** the pages in a browser, nodes or gateways of the old version, and a room with no proxy beyond the tests that drive one so.
## Links, old sound and `micmesh separate`
**What broke.**
- [E7](bugs/E7-a-recording-given-twice.md) did new harm: it refused honest recordings of one talker in a dry, quiet room. Mended. Of 27 honest sets none is now refused; some lossy copies pass.
- [H7](bugs/H7-names-lost-with-a-late-gateway.md) still lost every name if the coordinator died before the gateway was back, and mostly if that took over a minute. Mended.
- The files of A9 and A10 said "fixed", though the check of the promises broke both promises again. They now say "partly fixed".

**What held.**
- H2: in 18 stubbed rooms with reboots, splits and rival coordinators, links alone made at most four plans, and none of them went on making plans.
- H7: in two of those rooms the gateway's answer brought back a talker who had been merged. Both still ended with their two people rightly linked.
  In nine, some talker stayed unlinked. At least two had H7's hole; the others were not traced, and a gateway that restarts cannot recall a stubbed voice.
- G1: with the coordinator killed or paused in an outage, or a short split, no sound came from a poor node. With four nodes of ten rebooted, up to 6% did.
- G3: in eight rooms with spells of slow radio and reboots, no stream jumped by 0.1 ms. G5: a node that had been cut off for ten minutes gave sound within 3.6 ms of its date.
- Z1: a drop at any of over 30 moments of a node's start misdated nothing. No uneven source was refused, but one may take 2.5 s longer to start.
- E9: floats up to 31 times full scale, quiet ones, and 16, 24 or 32 bits in `int32` all gave both talkers.
- The tests of E7, E9, E15, H2, H6, H7 and H11, and one each of E13, F2 and G7, fail on 0b20f5c.

**Only read:** F2, G4, G7, G11, E13, E15, H6, H10, H11, X1, and a past meeting's talkers in H7's answers. No real process was run.

## Resuming, stitching and exports
**What broke.**
- [I7](bugs/I7-hopping-between-two-gateways.md) did new harm. Frames waited for a successor that had died, so a talker's last 20 s were never given, or all that followed came 20 s late. A successor's `lost` frames hid the earlier gateway's sound. Mended.
- I7 also drops up to 0.2 s of speech where two gateways' clocks differ: [T10](bugs/T10-two-clocks-at-a-plain-link.md), since partly fixed.
- [I9](bugs/I9-back-to-a-lower-term.md)'s order to give way followed a stolen gateway's redirect, and was skipped for a gateway that had been told once before. Mended.
- In a split on real processes, a new gateway's backlog used up `listen`'s wait, and 0.2 s of each talker came too late. Mended. [C1](bugs/C1-A5-K7-late-frames-at-a-takeover.md) is only partly fixed, since a talker's id may change.
- A stream goes on after its takeover in a split: [T11](bugs/T11-a-stream-goes-on-after-its-takeover.md), open.
- Of 27 rooms of the stubbed audit, from 830, two had a breach: [T12](bugs/T12-a-plan-that-no-summary-has.md) and [T13](bugs/T13-an-older-plan-when-the-archive-returns.md), both mended. Room 831 still shows C10.

**What held.**
- In 19 stubbed rooms with a split, steady and restless Python clients got every archived frame once, and the stitcher gave every moment once.
- 0b20f5c's client worked through four takeovers and a split on real processes, and its resuming missed no frame in those 19 rooms. Its own stitcher still drops late frames, and repeats what a plain link repeats, as it did in 13 of them.
- A client that had left out up to 965 streams missed and repeated no frame, in 16 scripted rooms with outages.
- None of 420 hostile mixtures of `from=`, `since=`, `forgot=`, `epoch=` and `saved=` made the feed fail or spin.

**Only read:** a token's limit on history is applied after the feed, whatever the query. Only the room's secret reaches `PUT /term`. Only frames of one plan id are repeats, so a wrong link between two people drops nothing.
Captions go by published ids, and are redacted by their own time, however long their frames were held. Where a takeover repeats a `lost` frame with sound, the stitcher keeps the lost one, as it always did.
**Not tried:** an export on a full disk, and outputs through a split.

### A second look at those repairs
- **Broke:** `Forks` still kept the last words of a talker who had left, if nobody ended the successor's stream. Mended under [I7](bugs/I7-hopping-between-two-gateways.md).
  A proxy that restarted during a split on real processes went back to the older leader: [I9](bugs/I9-back-to-a-lower-term.md), open.
- **Held:** 24 scripted resumes with `epoch=`, up to three days after an earlier meeting and with the archive away before, during or not at all. None hung, lacked live frames, or got anything of that meeting.
  T12's fix cost at most one more page. In 600 random orders of two streams with different clocks, `listen` lost no frame after its first.
- **Only read:** T13's fix, I9's order to give way, and a token's limit on history. No export or real process was run with clocks that differ.

## Takeovers and owed sound
**What broke.**
- Sound that was erased during an outage was fetched and sent to live clients, also at 0b20f5c: [Y10](bugs/Y10-erased-sound-was-fetched.md). Mended while the archive answers.
- [C3](bugs/C3-announcements-were-cut-short.md) did new harm: in a jam no announcement of two parts got through, and every frame waited. Mended, though frames still wait longer than with one part.
- [Y11](bugs/Y11-a-leader-that-no-node-heard.md), a leader that no node hears, is mended. [Y12](bugs/Y12-a-second-takeover-in-a-split.md), a second takeover in a split, is mended only for a side of one node.
- [A1](bugs/A1-every-node-reboots-in-an-outage.md) fetches none of an outage's end if the gateway's clock has gone back. Open.
- The explorer's client hid a wrong `end`: [Y13](bugs/Y13-three-faults-of-the-explorer.md). Mended.

**What held.**
- Every node rebooted during an outage in which the room was muted, or the next meeting opened. No frame was from the mute or the earlier meeting's unfetched end, with the gateway's clock right or 40 s ahead.
- A gateway was killed or cut off 0.02 to 0.5 s after an unmute, in 8 rooms. No speech was lost.
- Announcements of up to three parts got through 40% loss, and 30 ms of jitter, with no frame a second late.
- The audit's `wrong_links` after such a reboot were played again on 12 real nodes, which gave two. Both joined one stream of 15 fallbacks, from the right talker's microphone while all three spoke, which the
  audit gives to the loudest. The links were right. The first room's four were not kept.

**Only read:** a spool that 0b20f5c wrote, which has no date and is erased whole, and the earlier spans of a restored folder. **Not tried:** over 16 mutes in one outage, a talker's own tombstone in an outage,
whether muted sound stays out with a clock that has gone back, any new fix on real processes, and A11, B12, C9 and C13 beyond their own tests.

**The explorer's runs.** Seeds 700756 and 710802 pass.

| Kind | Seeds | Code | Failed |
|---|---|---|---|
| brief | 740000-740109 | before these fixes | none |
| splits | 740000-740109, 741000-741065 | before | 740052 (Y12), 741048 (Y13) |
| lasting | 741000-741065 | before | none |
| brief | 742000-742064 | with Y10 to Y12 | 742048 (Y13) |
| splits | 742000-742065 | with Y10 to Y12 | none |
| brief, and splits | 743000-743077, and to 743078 | with C3's parts apart too | none |
| lasting | 744000-744048 | the same | 744043 ([Y14](bugs/Y14-sound-from-before-any-gateway-is-misdated.md), open) |
| brief, and splits | 745000-745030 | with all | none |

## What the fixes left
Every file in [bugs](bugs) that said "fixed" was read for what it admits.

**What broke.** Each of these remainders was played, and is now an expected failure: those of B4, B15, D8, D13, E7, E11, H5, I9, M10 and Z1, whose files now say "partly fixed",
and A1's talker who moved. A12 has one of its own too, and [Z40](bugs/Z40-speech-twice-after-a-reboot-and-a-cut.md) is new. None was mended.

**Left as costs.** In K4, D11, L8 and L9 the system has no evidence that would tell the two cases apart. L3 is a fault of NATS, which is contained. L6's rest needs a certificate or
a machine of one's own. B9, D6 and H1 lose no sound. What a stolen gateway can still do in S1 and R12 was not played.

**What held.**
- H7's second form, in one stubbed room each: the coordinator was cut off as the gateway returned, the gateway came back for only 0.3 s after a minute, a standby took over, and four coordinators died in a row.
  A meeting that opened meanwhile got no link to the last one's talkers.
- E7's second form refused two copies alone, every recording twice, one recording three times, an inverted and quieter copy, and one that was rounded to a sixth of its level. A silent recording was no copy.
## The attackers' own fixes
**What broke.**
- Nodes denied sound that was only held up on its way from the card, so it was never fetched: [R30](bugs/R30-a-node-denied-sound-that-was-held-up.md). Mended.
- [R12](bugs/R12-a-revision-that-could-not-be-outbid.md) did new harm: after a theft, a proxy restored from an earlier backup could not mute the room. Mended.
- A stitched stream has a seam of up to 32 ms where room time began anew: [R31](bugs/R31-a-seam-where-room-time-began-anew.md). Open.

**What held.**
- 600 drawn stories of eight quick mutes and unmutes, on virtual time, with requests of up to 0.8 s and a gateway and an archive that came and went. Every muted word left the disks and the gateway's memory, and no other did.
- `web/turns.py` under 60 drawn storms of arrivals, errors and cancellations: no two had a turn at once, and no queue stuck.
- A missed mute is heard live only until its order is answered, which breaks no promise: [R32](bugs/R32-a-missed-mute-is-heard-until-it-is-answered.md).

**Only read:** R13, R14, D11, D13, S10 to S13, and the first check of a gateway's clock. In [F2](bugs/F2-a-head-in-doubt-muted.md), a change of reference makes a head forget how loud its talker is,
but does not make it new again. **Not tried:** any of these with real processes.

## The product, as its guides tell

`micmesh host` ran for 27 minutes at a50a008, on four cores, with five piped microphones on two hosts and two talkers. Captions, an Ogg output and a client were attached
throughout. It held seven meetings, with six mutes, six exports and two deletions, and met 31 faults: nodes, the gateway, the proxy, NATS, its parent, the recogniser and the encoder
were each killed and paused, and a link was down for 6 s five times.

**What broke.** Each is mended.
- Two nodes grew by about 10 MB with each meeting, one from 156 to 255 MB: [V12](bugs/V12-roles-that-never-left-memory.md). With the fix, three nodes grew by 9 to 16 MB over 14 short meetings
  in their first three minutes, while their buffers filled. The long run was not repeated.
- An upgrade of one machine of three blamed the server that worked: [V10](bugs/V10-a-good-server-was-blamed.md).
- On one machine the owner could not hear what is in doubt: [V11](bugs/V11-no-way-to-hear-a-doubt.md).

**What held.**
- After 27 of the faults the room was live and undegraded within 22 s, and mostly within 5. Captions and the output were back within 9 s. The client saw no gap or repeat in any stream, and no log has a traceback.
  The other four overlapped a debugger, or tests and a second room on the same cores, and the room had degraded frames, with an alarm, for up to 34 s. Each of those kinds also ran undisturbed, among the 27.
- Open files stayed level in every process. The hosts and the encoder kept their memory, the gateway levelled off near 120 MB, and the proxy went from 70 to 81 MB.
- Folders of 0b20f5c, on one machine and on three, gave the same sound and provenance, byte for byte. On one machine the link, the names and an erasure were kept too, and an old meeting could be deleted.
- A meeting that had expired by the date alone was withheld, and `settle` erased one and kept another. A host that was killed in a meeting, and started again, went on with it.
- A copy of the coordinator's or a head's key, four times, raised `duplicate_node` within 10 s. No frame was lost, and at worst 17% were degraded for 5 s. A second node on one folder is refused.
- `micmesh demo` ran to its report on two cores, and kept all four promises.

**Limits.**
- Each NATS server grew from 26 to about 160 MB, and stayed there only for the last five minutes. So its memory is not shown to be level.
- `/v1/rooms/ROOM/status` is the gateway's own, and lacks the proxy's alarms. The pages, `/v1/rooms`, `/health` and `/metrics` have them.
- In a meeting that 0b20f5c saved, a talker's first phrase may be transcribed under "Someone".
- The looping player of `tests/field/venue.py` gives each node up to 8 s of digital silence at the end of each round, which shows as faulty microphones and degraded frames. These runs used one that wraps.

**Not tried:** a whole hour, the pages in a browser, WHEP, `--tls-cert`, a standby, and more nodes or talkers than a limit.

## A second attack on erasures, restores and expiry

**What broke.**
- An erasure that was given twice destroyed a stream that nobody had named: [M30](bugs/M30-an-erasure-given-again.md). Mended.
- Clocks that were put right together expired a meeting that had just closed: [M31](bugs/M31-clocks-that-leap-together.md). Mended only while the proxy runs.
- After a restore, what was said in a forgotten meeting was erased as a missed stop: [M32](bugs/M32-a-forgotten-meeting-that-went-on.md). Mended.

**The oracle of `tests/life`** had three excuses that [life.md](life.md) did not list. Seeds 850900 to 851019 were played with the two that have no reason taken out, and with
`micmesh archive` in every story. Three broke. One was M32. By their steps the others were Q15, before its fix, and Q16, but they were not traced. None was seen to rest on an excuse. The stricter oracle was not kept.

**What held.** One real room of the audit, with a chair (seed 850900, 100 s, 21 faults): its erasure was answered with 503, then made, and judged.

**Only read:** M10 to M15, `State.dated`, the `watched` spans and `correction_s`. None of the three mends has been attacked.

## The last fixes
All on virtual time, and in a few minutes. Nothing was mended, and nothing that broke was seen to come of a fix.

**What broke.** Each is an expected failure.
- [Q15](bugs/Q15-retention-of-sound-dated-behind.md): misdated sound that is stored before a room's first retention, or just after, is still destroyed. It is only partly fixed.
- [Q40](bugs/Q40-a-gateway-takes-new-frames-for-expired.md), which is new: once a retention has been changed, a leader whose date is behind says `saved` of nothing.
- [M31](bugs/M31-clocks-that-leap-together.md): the meeting is destroyed even while the proxy runs, if it has restarted since the close.
- [T10](bugs/T10-two-clocks-at-a-plain-link.md): a successor whose clock is ahead loses the last frames of a hole that it fills.

**What held.**
- M30: an erasure given again after a restart, a restore, a new gateway or a new link, with each stream named or none (12 cases).
- M31: clocks that are put right one by one, in both orders.
- M32: a restart, a second restore or a new gateway while the gateway is cut off (9 cases).
- Q17: a keeper's sound that comes after a deletion that got 503.
- T10 and the hold of last words: 500 drawn cases of three gateways in a row, a successor 26 s behind another talker, streams in bursts, and holes. Only holes broke, 25 times.
- Y10: the gateway is killed again while it fetches around an erasure (2 cases). No erased sound came, and all other sound was saved.
- Y11: no node hears the leader for 3 to 6 s, around the moment of a takeover, and with no standby (4 cases). Y12: the leader is killed while one node is in reach (2 cases). Nothing was lost.
- R30: every card is held up for 2 to 7 s, with and without a killed gateway (4 cases). What was lost was within 0.2 s of what overran the stub's buffer of 2 s, so the limit of 5 s was not tested.

**Only read:** Q17's withholding of a new stream, V11, V12, and the growing bound of R12. Each fix that this section names has now been read by someone who did not write it.

## A restart in a mute
[X10](bugs/X10-a-restart-in-a-mute-repeats-speech.md)'s fix, on virtual time: 49 drawn rooms, each with and without it, of up to three talkers and three mutes, with restarts, wiped gateways and the archive away, and a clock 4 s out either way.
It lost no speech, published no muted sound and opened no more streams. Its first form linked a talker into a meeting that opened within 2 s of the close, which is mended; 23 of the rooms were played after that.
Two rooms linked across meetings with and without the fix: [X20](bugs/X20-a-link-into-the-next-meeting.md), which is new, and as old as 0b20f5c.

## What no review had looked at

**What broke.** Each is mended.
- A stolen gateway made a technician's **Find** [unmute another room](bugs/S52-a-stolen-gateway-steered-the-pages.md), and had its own key moved into one.
- A false stream id [ended the proxy](bugs/S53-a-false-stream-id-ended-the-proxy.md) by way of the captions. Left in the archive, it kept the next gateway from taking a mute, and so did [a date](bugs/S54-a-date-beyond-all-orders.md).
- [Erased words stayed](bugs/S55-erased-words-stayed-on-a-page.md) on an open transcript. That page could [delete another meeting](bugs/S56-a-page-deleted-another-meeting.md) than it showed.
- [One archive server under three names](bugs/S57-one-server-counted-as-three.md) counted as three. `--hosts` and `--tls-cert` each had a slip too.
- A [status](bugs/S50-a-status-that-said-all-was-well.md) lacked alarms, and a [gateway with a name and no token](bugs/S51-orders-to-a-named-gateway-were-refused.md) took no order.
- Idle connections [ended a run of the lab](bugs/S58-a-flood-ended-a-lab-run.md), and one kind of [WHEP offer](bugs/S59-an-offer-that-bundled-nothing.md) logged a traceback.

**What held.**
- Two real rooms on one network. Four roles' tokens for one room, and its gateway's secret, were tried on every route of the other, in five spellings, and with the other's meeting under their own room's path.
  None got through. A gateway that approved the other room's nodes heard none of them.
- In Chromium, markup in a title, a talker's name, and a token's holder and room stayed text on six pages, the attendee's among them.
- After a real meeting's talkers were erased, none of 564 frames was served, and no file or log had the name. After its deletion none had the title. No file had the venue's secret.
- 6,804 mutated WHEP offers left no socket, task or thread, and the slowest took 0.18 s. 29 hostile faults were each refused or struck by the lab's service.
- `--tls-cert` with another key, or with one that needs a password, is refused in a sentence.

**What remains, by reading.** An erased talker's voiceprint is in the stations' memory until the close, and a finished transcript is in the proxy's, unserved, for up to 15 minutes.
A stolen gateway can delete its own room, forge its sound and status, and leave its clock years ahead.

**Not tried:** what a WebRTC peer sends after its handshake, pages over TLS in a browser, `--hosts` on three machines beyond its own test, and a gateway's crash on what a thief has stored in its room's archive.

## Lost and repeated speech
On virtual time. Besides the explorer, 70 stubbed rooms each had two to four of these: jams, reboots of every node, splits, mutes, a new meeting, and a gateway that was killed, wiped, cut off or set back.
Each moment had to be in as many streams as there were talkers, with its true sound, and in none if it was muted.

**What broke.** Each is mended, but for the last.
- A plan that was made without room time cut a stream short: [R50](bugs/R50-an-undated-plan-cut-a-stream-short.md).
- A gateway's wrong clock made nodes erase the speech around a mute: [R52](bugs/R52-a-wrong-clock-misplaced-a-missed-mute.md).
- A meeting that opened within 3 s of a close lacked its first words, and over 16 mutes in one outage lost all of it. The last 16 spans are now fetched, and no more: [A2](bugs/A2-a-mute-in-an-outage.md).

**What held.**
- The explorer: 500 brief, 60 lasting and 120 split schedules from seed 753000, before or between these fixes.
- No muted sound came with a clock that had gone back by 40 s, with or without a reboot of every node. Nothing was lost when every node rebooted in a jam of 50 s.

**Limits.**
- A new talker who begins while the streams from before a reboot still run, and near their nodes, is only in those streams until they end.
- A talker's tombstone in an outage makes the nodes erase that span for everybody, so the others' frames of it are `lost`.
- A gateway whose clock has gone back cannot know how long every node was off, and is behind by about that much afterwards.

**Not tried:** any of this with real processes.
**Every story with real processes, again.** Two ran at once on three cores, with the machine's load at 60 to 80. The floods ran alone. [floods.md](floods.md#with-a-held-line) has the benchmark.

| Story | At 100feb9 | At e0e4a09 |
|---|---|---|
| A mute while the proxy cannot reach the gateway, with a desk, a phone and an export | No frame of it anywhere | The same |
| A mute through a gateway that has lost its roster and its radio | Not confirmed, which is true | The same |
| A mute, and a deletion, through a gateway whose clock is behind | Nothing earlier erased; erased | The same |
| The proxy's folder restored a meeting later | Both meetings whole | The same |
| The proxy's date, or the gateway's, a year ahead | Kept | Kept |
| An expired meeting's last minute | Not served | Not served |
| Long paths and idle connections at the gateway; volleys at the proxy | Not run | No frame late; the mute took effect |
| A mute and an unmute in a split | **One breach** (1) | Clean |
| A mute in a split, with one battery flat | Clean | Clean, but see (2) |
| A revocation, a close and a new meeting in a split | Clean | Clean |
| A mute and an unmute while the only gateway is unplugged | Clean | Clean |
| A mute while the leader is unplugged | Clean, but see (3) | Clean, twice |
| A standby that has missed a mute, or a close | Clean | Clean |

1. `Client.frames` began a stream at `seq` 105. That stream had opened in the mute, and `Client.events` got a `gap` for its first 105 frames. So the story's judge was wrong: it excuses such a gap only after a frame.
2. 0.6 s are in no stream, from just before the split. The nodes logged 29 slips of their sound, and nearly every frame was degraded, also before any fault. That was not traced.
   A story that had 69% of its frames degraded beside another had 11% when it ran alone.
3. The room had a false alarm throughout: [S60](bugs/S60-a-room-in-the-lobbys-groups.md), which is mended.
## An hour's running, and the limits

`micmesh host` ran for 70 minutes at d13e6eb (`benchmarks/soak.py`), with five piped microphones on two hosts, captions, an Ogg output and a client. It held eight meetings, with exports and deletions,
and every two minutes a process was killed or paused, or a link cut. Other work shared its three cores, so it says nothing sure of how soon a room mends: 14% of frames were degraded, in spells that did not follow the faults.

| Megabytes, as medians of five minutes | At 10 minutes | At 30 | At 60 |
|---|--:|--:|--:|
| A NATS server that was never restarted | 83 | 80 | 113 |
| The gateway; the proxy | 128; 79 | 128; 82 | 131; 84 |
| A node that was never restarted | 172 | 173 | 173 |
| The recogniser; the encoder | 423; 90 | 407; 90 | 360; 91 |

NATS rises and falls, between 63 and 137 MB after its first five minutes, and did not rise in the last twenty. `--memory-mb` bounds it. The proxy gained 2 MB in the last half hour. The first host's own process was not sampled. Open files stayed level. The client saw no gap or repeat, and no log has a traceback.

**What broke.**
- A gateway did not notice a hard jam, and offered five times what the channel carried: [X4](bugs/X4-the-best-microphone-coordinates.md).
- With 34 talkers or 250 nodes, a room was past its limits and said nothing: [V51](bugs/V51-limits-with-no-alarm.md).
- `micmesh host` ran one room's folder under another name, with no microphones: [V50](bugs/V50-a-rooms-folder-under-another-name.md). IPv6 addresses in `--hosts` were remembered, and then stopped every start; they are now refused.

**What held.**
- With stubbed sound and sketches of their true size, 130 nodes and 8 talkers offered 3,200 kbps, with no late frame. With 250 nodes or 34 talkers, the streams that there were stayed on time, and no datagram was too long.
- A second `micmesh host` on one machine is refused. A gateway serves on `::1`. The radio is IPv4 only.
- A standby that was started beside `micmesh host` took over when the host's gateway was killed, and gave way when that was back. A mute was then confirmed. It is of no use, since that proxy knows one gateway.

**Not tried:** over 60 nodes or 30 talkers with real sound or as real processes, so the tracker's time in such rooms; the hour with the fixes since d13e6eb; two nodes with one key, beyond [the earlier trial](#the-product-as-its-guides-tell).

## The doors, a second time
By someone who wrote none of these fixes. On virtual time, unless it says otherwise.

**What broke**, and is mended:
- Frames that were [stored early after a stop](bugs/S70-early-frames-after-a-stop.md) were not erased.
- Y10's fix [lost a new talker's words](bugs/S71-first-words-behind-a-hole.md) at a second restart, in 3 of the first 5 rooms. The same rooms, and 9 more, now lose nothing.
- X51's fix let [one operator fill every room's archive](bugs/S72-codes-filled-every-archive.md), on real servers.
- A stolen gateway's [malformed segment, term or epoch](bugs/S73-a-thiefs-archive-stopped-its-successor.md) stopped its successors.
- The line for mutes outlived a revocation if it was pinged, and confirmed a mute that had been undone.
- A planted bug in `protocol/dating.py` survived: S11's tests had stopped testing anything when room time got its head start.

**What held.**
- In 22 stubbed rooms, one or two mutes or closes fell into an outage of the gateway. Archive and proxy came back in either order, some gateways died again, and some rooms were split.
  Once the tombstones were written, nothing from a pause was in any segment, original, keeper's log or journal, or in the memory of the node that was asked.
- Malformed originals and a malformed announcement in the archive did no harm.
- In Chromium over TLS: the room's page, a mute, an unmute, a mute over the line, an attendee's captions, and the lists of meetings and people.
- By reading only: the line's role, room and origin, and that it cannot unmute; `Admission.history`; `dating.py`; the signatures of revocations; and the cut after 0.4 s, which costs a client of
  one stream's plain PCM its last moments before the mute.

**Not tried:** any of this with real nodes, floods, WebRTC over TLS, and segments that are well formed but have absurd values. X20, X52, X54 and S50 to S60 were only read.
## Speech that is owed: jams, mutes and earlier meetings

All on virtual time or with a scripted gateway. Nothing here ran as real nodes.

**What broke.**
- One stream's PCM gave an earlier meeting's late frames to any `audio` token: [R70](bugs/R70-one-streams-pcm-had-an-earlier-meeting.md).
- Erasing a talker left the nameless streams from jams: [R71](bugs/R71-a-nameless-stream-outlived-an-erasure.md).
- A lone node was blind for good: [R72](bugs/R72-a-lone-node-stayed-blind.md). A coordinator that was elected among a few did not know that it was blind, which R51 had called a cost.
- A gateway that had missed 16 mutes of 16 talkers opened 272 streams at once: [A2](bugs/A2-a-mute-in-an-outage.md).

**What held.**
- Quiet, muted and closed rooms did not go blind in 50 s, and had no audio on any disk. Nor had two nodes that were left of four. A stubbed room of seven that was split for 50 s kept one id for its talker.
- By reading: `/live`, the captions and the outputs give nothing of an earlier meeting, and no nameless stream is made while the room is not blind.

**Left as it is.** One talker can have two nameless streams, which is part of [X21](bugs/X21-nobody-is-found-in-a-jam.md). Most of the nodes that answer a takeover can set its clock on by `earliest_s`; only a minority is promised to be harmless.

**Not tried:** a deleted meeting's late frames with a real proxy, nameless streams in the captions, long splits with the real tracker, and an upgrade across the new start of room time. The proofs of H2 and R31 were only read: each was a real attempt, and each leaves something to try.

## Clocks, cards and readers, a second time

**What broke.** Each is mended and has a test, but X12 has a remainder.
- A master and its stand-in that were about 0.7 s apart both stayed masters. Of 40 rooms of timekeepers under random halts, leaps and partitions, 3 were still split after a minute; now none is, and the slowest takes 54 s: [U50](bugs/U50-a-suspended-machine.md).
- A gateway whose clock was set ahead made up to 7 of 8 nodes give up their room time, if they were asking just then (U50).
- After an outage of 25 minutes, a gateway with no journal dated its sound 128 ms wrongly: [X12](bugs/X12-a-successor-dated-by-a-fresh-clock.md).
- The gateway answered 60 late cards that were waiting for room time with 600 datagrams a second: [G6](bugs/G6-card-delays-and-power-cuts.md).
- In a jam, a node that gave only its level passed for one whose card had stopped: [U51](bugs/U51-a-card-that-stops.md).
- After two takeovers and an `end`, `Client.frames` withheld a talker's frames until the room's next: [C1](bugs/C1-A5-K7-late-frames-at-a-takeover.md).
- An export's new parent folders were not synced, and a file system that syncs no folders had the export thrown away: [T50](bugs/T50-what-a-power-cut-took-back.md).

**What held.**
- `LiveSound`, in real processes, settled within 4.6 s and lost no sound in 30 s, as at d13e6eb. The sources were `ffmpeg -re` on four kinds of input, and pipes with bursts of 64 to 500 ms. Four of them also ran beside twelve busy processes on three cores.
- In three stubbed rooms with 25% loss, a reboot of every node lost no more speech than at d13e6eb, though a node may now take 4.5 s to have room time.
- By reading, a wrong card delay lasts no longer for the gateway's memory than for the node's own: a reboot between meetings clears it. A stolen node could move room time ahead before, by a new time base.
- By reading, the proofs in C2, C10 and X2 are sound for the queries that they name, and so are those in G2 and G10.

**Only read:** T10, X11, E7, H5, G8, `Follower._mend`, and the attempts in U52 and U53. **Not tried:** a whole venue that starts on a busy machine, and whole rooms that reboot on a lossy radio, where a node now takes up to 4.5 s to have room time.

## Fallbacks and load
By someone who wrote none of these fixes. In stubbed rooms on virtual time, unless it says otherwise.

**What broke.**
- X4's fix let a long jam, or one node that seldom answers, [hold a stream back without end](bugs/V70-a-stream-waited-for-its-best-microphone.md). That is mended but for a jam's first 6 s.
- It also brought G1 back when a gateway heard a plan before its ranking. Mended.
- L12's 5,152 kbps came again on the same seed, by the cause that had been read from the code. Mended. That room and three more of the audit's now have 5,620 late frames for 6,085, and 8 seconds over 6 dB down for 6.
- L2 was not fixed for the workload of its first test. L11 and L14 were called fixed with no cause found. All three are now partly fixed.

**With real processes:** 10 nodes and 2 talkers, on three cores of a busy machine.
- A talker's best node was made to coordinate, and each refresh of its tracker to last 40 ms, as in a full room. In six pairs of runs, of about 3,000 frames a stream in all, that talker had 42 late frames and 575 degraded, against 26 and 263 at d13e6eb.
  The other talker had 11 and 454, against 2 and 459. Single runs had from 3 to 252 degraded, so this hints at a cost and does not show one. A seventh pair is left out, since the coordinator did not become the reference.
- C8 held in one run. Three nodes, among them both heads, took 90 ms longer to filter a slot. Both streams moved to a fourth, and were no longer degraded about 19 s after the first frame.

**Not tried:** a real room of 40 nodes, a machine that is overloaded as a whole, and any attack on V50, V51, or G1 beyond its own tests.
## Counted time, and the register

The aim was to make the system destroy a meeting, after dates had been made only to withhold. **It succeeded three times.** All three are fixed, and those fixes have not been attacked by anyone else.

**What broke.**
- A clock that stepped on unseen, by as little as 8 s, dated one meeting's end into the next, whose expiry took it. A missed mute was served in the same way: [M70](bugs/M70-an-unseen-step-dates-sound-into-the-next-meeting.md).
- An entry in one room's register deleted another room's meeting: [M71](bugs/M71-a-register-deletes-another-rooms-meeting.md).
- With one server behind, one wiped, one silent and every date wrong, the count leapt over new sound: [M72](bugs/M72-the-count-leaps-when-a-server-returns.md).

A story of the slow tests also failed: a retention of a minute withheld new sound, [M73](bugs/M73-a-short-retention-withholds-new-sound.md).

**What held, by reading alone.**
- The count does not run fast with two gateways, or after a restore of all servers. A stolen gateway can set its own room's count and register, but can also delete that room outright.
- A meeting that has been set aside (T51) has nothing pending. An order or a save brings it back, and so does its turn.
- Only the search for speech and `delete` took withheld sound for absent, and both are mended. An erasure takes a frame's original with it, and the stories read those on the disks.
- Sound of an earlier meeting that is published late falls under that meeting's tombstones, which name times.

**What remains, by reading alone.**
- Keepers erase what is dated before sound that has expired. New frames get such a date only if the gateway's journal, the nodes and the proxy's folder have all forgotten the room's time, and the archive is away. No such story was played.
- A gateway or a command of an earlier version still expires by its dates. Upgrade them all.
- [Q31](bugs/Q31-late-sound-outlives-the-rooms-retention.md)'s proof needed the proxy's date to be wrong too, or its folder would tell the two histories apart. With that it holds, for destroying.

**Not tried:** any of this with real processes; nameless streams from jams; a running mix of versions.

## Frames that are stored early, and the archive's lease

**What broke.**
- Frames that left as the archive failed had one copy: [Y50](bugs/Y50-the-lease-outlasts-the-archive.md), now fixed. The explorer broke the first two forms of that fix, and a third degraded frames in an erased span.
- A takeover repeated 5 s after the servers had lost the last announcement: [Y70](bugs/Y70-a-takeover-trusts-a-rolled-back-archive.md).
- Hours of rescued frames stalled a gateway with no keepers: [Y71](bugs/Y71-hours-of-rescued-frames-stall-a-gateway.md).
- Frames that no keeper could be given are lost with the disks of their gateway and of all three servers: [Y72](bugs/Y72-frames-with-no-keeper-go-with-every-disk.md), which stays open.
- One of six planted bugs survived its test, which since Y10's fix had no takeover in it. It is caught now.

**What held.**
- Nearly the final form of Y50's fix, with Y70's and Y71's: 150 brief schedules from 765000, 25 lasting from 765300 and 80 splits from 765400. At 9f0e6d83, 25 more lasting ones from 765330.
- 302 aimed schedules had an unheard gateway, one node, a jam or a split; then a gateway's kill or pause; and archive faults around that. Four broke a promise. In each, the gateway and all three servers had lost their disks, as in Y72. One was traced.
- With no proxy to tell a standby of its leader, 76 of 77 splits held. The other, 765462, has Y12's known second takeover.
- Four real nodes, three real servers and one gateway that no node heard: all 86 frames of 5.5 s were degraded and on time. The servers were then frozen, and the gateway wiped. The archive had all 287 live frames, and
  export and `verify` passed. A client of 0b20f5c got all 630 frames once, each with its `saved`.

**Not tried:** a whole room with one node for hours, and so its memory and the archive's growth; a slow real archive; the sound of Y50's fallbacks; and stepping over C7's lost slot. The scrubber's way to old early frames was only read.
## Identity and the 1 dB promise, a second time
By someone who wrote none of these fixes. `Talkers` and the tracker were run alone, and only X5's room as a whole mesh.

**What broke.**
- F4's fix [took two people with alike voices for one](bugs/W70-alike-voices-became-one-person.md). That is mended for seats that are far apart, and only in part for neighbours.
- F4's doubt by voice costs such people much. For the eight closest of 2,560 real pairs, each one's stream is opened for about three quarters of the other's speech, where at d13e6eb it was 4%.
  Speaking at once for 2 s ends that, but a move or a new coordinator brings it back. It was left, since the doubt is what keeps the 1 dB promise for a double.

**What held.**
- The twelve closest pairs, once they had spoken at once, got no wrong stream or link, also after a move or with a new coordinator.
- The closest pair got a stream each when they spoke at once after two minutes of turns in seats far apart.
- X5: in ten recorded rooms that lose most of their nodes, the tracker found no fewer tracks than talkers. It gave 62 hearings to another's track, and 60 without the allowance for sway.
- S70, by reading: what the archive shows decides only whether there is an erasure. That always runs from the stop to the present, behind the same checks as before. An unreadable segment can bring a needless one, of the pause alone.

**Not tried:** alike voices in a whole room, and swaying neighbours who were placed to share a track. F2, F6, L1, W50 to W52 and S71 to S73 were only read.

## Destroying and keeping, with real processes

At aa78d870, by someone who wrote none of these fixes. Each story had four or five real nodes, real gateways, three servers and the proxy. Each find but N65 was repeated, and each passed with its trigger left out.

**What broke.** Saved sound was destroyed in four ways.
- N68: a proxy whose folder lacked an unmute, through a full disk or a restore, erased all that was said since as a missed mute, after a power cut. Every clock was right. A real mesh keeps its plan ids through a mute, so the blind span made no doubt.
- N60: a restart of the proxy undid the fixes of M54 and M70. 597 frames from before a close went.
- N66: a retention that had been lifted still destroyed the room, while one server was silent, one was wiped and one had been away.
- N63: `archive retain` without `--yes` destroyed old sound, from a machine whose date was behind.
- N67: erasing a talker while the gateway heard no node took everybody's speech of that outage, as in M1.
- N61: a talker who was erased while the gateway was away was sent to clients as it caught up.
- N62: with N66's faults, the live API served a deleted meeting.
- N64: after M54's fix, the first second of a missed mute was kept and served.
- N69: a deletion got 200 while the meeting's sound was dated into the next one.
- N65: sound that had been withheld and released stayed a `gap` until the gateway restarted.

The stories of N61, N62, N63, N65 and N69 were played again at 1925d52a, and passed.

**What held.**
- M31: with the proxy, the gateway and the nodes 400 days ahead, across their restart and the loss of the proxy's folder, all 644 frames were kept and withheld, with the alarm. The servers' clocks were right.
- M73: with a retention of 60 s and a room 100 s behind, all 466 new frames could be read. M54 held while the proxy stayed up.
- A meeting that was deleted while its gateway was away reached no client when that came back without the archive. That held also with a restarted proxy and a wiped gateway.
- Y50, Y70, B13, C7 and X57: four rooms had nine rounds each of an unheard gateway, frozen or restarted servers, and a gateway's kill, pause or wipe. All 18,043 live frames were archived, and had their `saved` in order.
- `skips`: seven wipes on a stuttering radio, with the archive frozen, took 43 of 5,228 live frames, as X57 says they can. `skips` counted exactly the 38 that a later `saved` passed over.

**Only read:** M71, M72, Q30, T51, T50 with `FolderDisk`, Y71, X56, V70, R70 to R72 and X21. **Not tried:** servers with wrong dates, a real power cut, and a jam by rate.
One lead is left. Nodes that missed a close gave the next meeting 20 s of streams under the last one's plan ids, which a blind span takes for that one's own.

## The fixes of the proxy's meetings, erasures and restores

At dcf39357, by someone who wrote none of them. Each story had four real nodes, a gateway, three servers and the proxy. Each find was repeated, and passed with its trigger left out.

**What broke.**
- N115: a proxy that was cut off and replaced closed its own meeting by its hours. When it reached the gateway 3 s before the archive, it destroyed its replacement's meeting from then on, in four runs of five: about 550 frames, with no alarm.
- N117: with the archive down, N61's fix and a radio gap of 2 s around a talker's erasure stopped all live sound to connected clients, until the archive was back.
- N118: after an erasure in an outage that named no stream, the talker's successor was in no doubt, and its 240 frames from before the order were served.
- N116: the same happened to a sure erasure, if the proxy's folder was restored before the gateway came back.

**What held,** in one run each.
- The first finders' stories of N60, N61, N64, N67, N68 (with a full disk) and N69. In N69's, a verdict to keep still serves the deleted meeting, as the doubt now warns.
- N5 and N29: an outage with a mute, an unmute and a close in it, and then 9 s unheard. Every span was archived under its talkers, and nothing of the mute.
  With a talker's erasure and a next meeting too, no client got an erased or a muted frame.
- N46: a restore from before a finished erasure dropped the name, and destroyed none of 511 frames. One from before a deletion listed nothing, and destroyed none of the next meeting's 332.
- N67: with half of the nodes dead after an outage, an erasure was done within 16 s of the gateway's start.

**Only read:** N42's own story, N47, R71, and N20's exports. **Not tried:** a standby gateway, and captions and outputs under N61's wait.
Two leads are left. A restored meeting that the register closes never counts as still being saved. And a talker's erasure may get its 200 up to a second before the register has it.
## The fixes to the archive's commands, expiry and keepers

Real processes at dcf39357, four or six nodes. Each find has a control that passes.

**What broke.**
- N102: `archive retain` without `--yes` destroyed all 312 frames of a room whose old sound was only on a silent server. One other had been wiped, and one had been away. It repeated.
- N100: a meeting was deleted while one server was off, and the other two then lost their disks. The proxy dropped the order once all three answered, and history served all 319 frames. It repeated.
- N103: O42 needs no lost gateway's disk. It is enough that the room was off at the deletion, or that the disk was full then. With O42's other faults, none of 572 and of 558 live frames was archived.
- N104: `archive delete` printed nothing for over two minutes while another program took all room that came free on all three servers. The command of aa78d870 does the same.

**What held.**
- The stories of N44, N62, N65 and N66. With N62's faults, an erased talker was neither in history nor in an export.
- N40: the dates that the refusal prints took 96 frames, and nothing more when they were given again.
- N41: the trial's folder was refused, and alder kept all 413 frames once it had been emptied. A later plain `micmesh host` on birch was refused too, with either token.
- O60: three deletions at once, on disks that another program had filled once, left exactly the 525 of 1,012 frames that none had named.
- B15: on five full disks the files were rewritten by the reserve. With all three servers wiped, the stations gave back all 430 other frames, and none of the 96 erased.
- O40, N44: a retention took part of a meeting and was lifted. After another meeting and a restart of everything, none of 614 frames was lost, and none came back.
- O42: with the gateway a year behind and its `deleted-until` written, all 584 frames were archived.
- Q9: after 135 later meetings and a lost or restored folder, only the meeting that was due expired.
- O70: the pause was withheld and in doubt. `settle` kept it or erased it, and took nothing on either side.

**Only read:** N63's wrong date, O40's and O71's wrong dates, and O41. **Not tried:** servers with wrong dates, full annals, and a real power cut.
One lead is left. A second machine that has the archive's token, and is started without `--hosts`, may copy the room into two more folders that no erasure reaches.

## The fixes to tokens, captions, enrolment and the library
At dcf39357 and b4b9b0cf, by someone who wrote none of them. Each story had three to six real nodes, a gateway, three servers and the proxy. Each find was repeated, and passed with its trigger left out.

**What broke.**
- N134: one microphone that was 40 to 70 dB fainter for a second took every talker in `Pipeline` from 8 to 17 dB to under 3, and they had not recovered 50 s later. `separate` lost the sound before it too. It is older than U52's fix.
- N131: after a `chmod` or a backup by hard links, X51's fix took a restart for a restore, and replaced the attendees' code. With the archive away too, the chair's page had no Mute button.
- N132: a token that the proxy made with a slow clock, before its gateway had answered, got all 319 frames from before its issue once the clock was right.
- N130: a restore of only the files that differed brought back a replaced code, while the archive was away.

**What held.** Each was run once.
- N21 and N22 in Chromium, N26, N30, N27 with 20 clients in two breaks, and N24 in 12 aimed tries. In 12 more openings, no first frame of the new meeting was early enough for N24's bound to drop its words.
- N23: a gateway that restarted ten minutes behind gave no token the past, also with a client that reconnected meanwhile.
- X51: plain restarts kept codes and tokens. After a whole restore with no archive, `micmesh meeting mute` worked, and an old token was served 1.3 s after the servers started.
- N45 and D11: a gateway with only its key approved a node while the others were off. With the archive, the revoked node stayed out. Without, it was a member until another came on, as D11 says. No other node was lost.
- N25: 13 inputs on one clock scored as before, and three sets of phones with broken ones were refused. N28: six recordings of three talkers came in order. N31: `Pipeline` kept both rows through six minutes of hiss.

**Only read:** U53, U52 at a head, N32 on real nodes, and U50. In the simulated tests of room time, no master gave way unless it had been halted.
One lead is left. After N134's dropout, real nodes degraded 22% of their active frames for 32 s, against none in the control. That was one run, and no SNR was measured.

## Outages, partitions and inherited frames

At 4e175334 and 52558900, by someone who wrote none of these fixes. Each room had eight real nodes, one or two gateways, three servers and the proxy. The host was short of processor time, so sound slipped in many runs, and what was lost or misdated near a slip was not counted.

**What broke.** Three fixes left a remainder. None is known to be worse than before.
- N145, of N7: keepers tell of ended streams for 4 s, and then forget them. A gateway that restarted while it caught up lost all that it had not begun to fetch: 149 s of a lecture. Two runs of two.
- N147, of N8: if the gateway restarts as the partition ends, whoever came and went beyond its nodes is in no stream. Two runs of three.
- N146, of N4: after a rolling reboot the speech is fetched, but 15 s of it came from a far microphone. Nodes recall the streams on their disks, and not where the talkers were. Two runs of three.

**What held.** No frame that had its `saved` was lost or changed in any run.
- N7: with no second restart, 44 streams that were born in an outage of six minutes lacked 0.5 s of speech in all.
- N1: its own story, and three takeovers with wiped disks after 100 s without the archive. All 8,947 live frames were archived.
- N2, N3, N8 and N10: their own stories, N8's with one node and with two. N3's first words were in the stream wherever the story was its own. With half the nodes on the gateway's side, a talker lacked their first 3 s, once; that was not traced.
- C7: twelve lost bursts at an unheard gateway, once with a wipe after them, and once with a mute among them and a close. Every live frame was archived, and stitched readers had no jump.
- X21 and V70: two jams of 20 s at 300 kbps gave three known talkers no stranger's stream.
- N9: 534 resets crashed nothing, though the log has 99 tracebacks of tasks that nobody awaited.
- T10: a standby that was 0.15 s behind set its clock once, and its takeover had no jump; before the fix it had one of 0.14 s. A standby that is ahead could not be tried, since under `faketime` it does not take over, before the fix or after.
- Two random runs, with 48 faults, 26 takeovers and 11,795 frames. One ended during a slip, and so was not live at its end.

**Only read:** C17, X12, A11, L12, O1 and O72.
Two things are as they were before these fixes. A client that is cut off just after `joined`, and resumes without `epoch=`, gets no `groups` until the next plan. A rolling reboot while somebody speaks in an outage gives up to 11 s of their sound twice.

## The fixes to the guard, heads, fallbacks and late cards
At 44535de3, by someone who wrote none of them. Each find was repeated with real processes, and passed with its trigger left out.

**What broke.** Both are plain use: 16 nodes with prompt cards, at tables in a hall of 22 by 16 m.
- [N175](bugs/N175-prompt-cards-taken-for-late.md): G10's longer survey took the cards for late ones. Streams ended, and `captured_at` was up to 35 ms wrong. The gain was -3.6 and -1.0 dB, against 5.6 with that change undone. At 88705aec, which undoes it, two runs kept all four promises, with gains of 1.2 and 5.0 dB on a busy machine.
- [N176](bugs/N176-a-plain-hall-is-taken-for-late-cards.md): the older survey does the same, less often. Given 110 prompt rooms of 16 to 36 nodes, most of them halls, it told delays in 19 of 360 starts, and the longer one in 82.

**What held.**
- U52, with real processes and 10% loss: when a reference turned to hiss, or to digital silence, the next node's signal went out from that frame on. With digital silence 4 frames of the next 2 s were still the dead node's, as its page allows. On virtual time no reference was taken for dead in eight rooms with no dead microphone, nor behind noise gates, nor when its gain fell by 20 dB.
- A7, in six rooms of 12 on virtual time, with and without its change and X4's: two gave the same figures. The gain rose by 0.6 dB in two, and fell by 0.4 and 2.6 in the others; the last has a roving microphone, and 10% loss. A change of seats missed the 1 dB promise in 25 frames either way. Each was run once.
- X5: the echoing room's test is deterministic. Three runs on an overloaded machine gave the same plans, byte for byte, and six more seeds of the radio gave three streams too.
- N146, once, with real processes: the speech from before the reboots came from the nearest node.

**Only read:** O1 and O2. X4's new branch was taken just twice in twelve rooms, so it is hardly tested.
**Not settled:** A7 with a roving microphone and a desk. In three of five such rooms the gain fell by 2.6 to 4.8 dB, and the five had 68 misses against 10. In the two worst, undoing the tracker's part changed nothing. But a loss of 2.5% in place of 2% took one of them from 48 misses to none, and to 1.1 dB ahead, so it may be chance.
Two leads are left. `micmesh check` reported `order_degraded` for one of those silent frames, though the node had recorded only zeros. And on virtual time, 89% of the frames were degraded in a room whose every microphone had a noise gate, also before these fixes.
## The second fixes of erasures, restores and tokens
At c0ba5f72 and 9bf7d312, by someone who wrote none of them, with real nodes, a gateway, three servers and the proxy. Each find was repeated, and passed with its trigger left out.

**What broke.** In the first two, a proxy has been replaced, and its meeting's hours run out while the spare holds the next one.
- N160: if it reached only the archive, it adopted the spare's open meeting as closed, and destroyed what came later: 22 and 26 frames. If the gateway was cut from the archive for 23 s then, it destroyed about 625 of 1,200, in two runs of three.
- N163: if the spare reached no archive, and the old proxy got that back 5 or 15 s before the gateway, it destroyed 546 and 522 of about 1,050 frames.
- N162: N132's token got 701 of the 818 frames from before its issue, if its client was waiting when the gateway first answered.
- N161: since N131's fix, a code that was replaced while the archive was away came back with a restore.

At 88705aec the stories of N161 and N162 pass, in one run each.

**What held,** in one run each.
- The first finders' stories of N100, N102, N115, N116, N117 and N118, and at 88705aec those of N48, N130 and N131.
- N104's story: the deletion gave up after 78 s, and took nothing.
- A split with the old proxy and the archive on one side, and the gateway and the spare on the other, healed at once: none of 921 frames was destroyed.

**Only read:** N69 and O73. **Not tried:** a standby gateway.
One lead is left. A replaced proxy counts an adopted meeting's retention from its adoption, so with a very short one it may order the spare to erase a meeting that is still open.

## The last fixes: dropouts, restarts, replaced proxies and codes
At 001c3501, by someone who wrote none of them.

**What broke.** [N190](bugs/N190-an-absent-node-was-taken-for-a-dropout.md), which N134's fix brought: a real node that was off for 90 s was its talker's reference again 45 s after its boot, in two runs. It took 12 s with that fix undone, and 9 s after an absence of 40 s.

**What held,** with real processes, in one run each.
- The first finders' stories of N160 and N163 destroyed none of 585 and 1,162 frames. N161's old code stayed out, and N162's token got 503.
- N161 with a restore by `cp -a`, over the folder or in its place. A plain restart of the proxy kept the code.
- N147: the gateway kept one node, and restarted as the partition ended. The speech beyond it had its stream.
- With one proxy, hours that ran out while the gateway was dead left no doubt. While it was cut off from the proxy, they left the doubt and the alarm that N163's page gives as its cost, over about 1 s of sound. The export was given.

**What held without them.** N145: all 70 streams of a stubbed room were fetched, with a restart after 36. N134: a noise of 30 to 45 dB that stops beside one microphone changed nothing in three rooms of the library. O90: 13 kinds of `caution` were taken, or got a ValueError.

**Only read,** and their own tests run: O61 and O63.
Three leads are left, all by reading. After a mute of over a minute, the first few nodes to be heard again may meet N190. A restore by `cp -a` that happens to get the old inode back would pass N161's seal. And a proxy that dies between writing its tokens and their seal takes its folder for a copy, and changes the attendees' code.

## Six suspicions from reading the commands and the live API

Five were bugs, and are fixed: O150 to O154.

**Held:** `meeting delete` with no `--id` takes only the open meeting, which the proxy refuses to delete. With all three servers wiped at once, on virtual time, a gateway that stayed up stored every `groups` again.
If its disk went too, the keepers gave the frames back and new `groups` came, but the earlier ones were gone. No node keeps those, and they are never called saved.

## Before the release of 0.3
Each tester wrote none of what they tried, and used real processes. A fix that "held" did so in one run or a few.

**Three testers of 7ca1e0c** made 13 finds: N200 to N202 in the core, N220 to N225 in the clients, and N240 to N243 in the operator's tools. In 13 runs under splits, wipes, full disks, wrong clocks and freezes, a checker of their own found no saved frame lost or changed, and no epoch that fell.
The worst two need no rare fault: [N243](bugs/N243-an-upgraded-room-recorded-nothing.md), after an upgrade, and N240, which destroyed the speech of an outage.

**Then each batch of fixes got a new tester, and every one of them broke something.**

| Fix | Broken by | Then |
|---|---|---|
| N117 | N260, N261, N262, N301; and the older N300 | Each is fixed. |
| N163 | N280; its fix by N310 and N311; theirs by N340 to N342; and theirs by N350 and N351 | N351 is open. Every one but N342 and N350 destroyed a spare proxy's meeting. |
| N240 | N281; and the older N282 | Both are fixed. |
| O141, N190 | N270, N271 | Both are fixed. |
| N224 | N290, and its fix by N320 | Both are fixed. |
| O142 | N292; and the older N291 and N293 | O142's fix was undone. It and those two are open. |

- **Held:** A2, N161, N176, N200, N201, N220 to N223, N225, N241 to N243, N260 to N262, N270, N271, N281, N282, N300, N301, N320, N341, N342, O62, O91, O111, O114, O117, O140, O150 to O154, O170, T10, X51, and Y12 with the proxy up.
- **Held in a story that may not reach the changed lines:** N145, O42, O72, O110, O112, O115, O120 to O123, Z40; and G1, X4, X5, O130 and O131.
- **Only read, or tried only in a simulator:** G8, L13, N134, N202, N203, N292, O100, O113, O116, O119, O143, U50, U53.

**Leads that a developer has followed since.** Six were bugs: O200 to O204, and O207. The hand-over in one datagram and the standby's list went into N351's fix.
`meeting erase --id "" --yes` held: it is refused, as with no `--id`.

**Leads that nobody has followed.**
-
- Once each, and not again: a restored `micmesh host` printed a link that was revoked; streams were not linked after a restart 1 s after a split healed.
- O119's fix needs the deleted meeting to be in the folder still.
- N350's fix is its finder's, and nobody else has tried it.
- The doubts of N282 and O117 blame a presumed mute, though both follow a close.
- In the simulator, G1's fix chose a poor microphone in 1 of 8 rooms whose gateway came back on a split's smaller side.
- Not run: changing the archive's token or the venue's secret, `micmesh run --machines`, and the units in `deploy/`.

**The clients' leads, followed.** Plain PCM's silence led to [O262](bugs/O262-a-held-frame-made-a-listener-wait-for-the-archive.md), and the slow reader and the expiry to [O263](bugs/O263-a-slow-reader-got-erased-sound.md).
`listen` held: in four runs with real processes, two with both gateways down, it wrote nothing of the next meeting. It exits only after its stream's `end`, which came 6 to 12 s later.

## Before the release of 0.3.1
As before, each tester wrote none of what they tried, and used real processes.

**Three testers of b58c6861** made 19 finds: N400 to N404 in the core, N420 to N423 in the clients, and N440 to N449 in the operator's tools. None lost a saved frame.
The worst were [N400](bugs/N400-too-many-streams-stopped-all-saving.md), which stopped all saving, and [N444](bugs/N444-an-export-read-on-into-the-next-meeting.md), which put one meeting's words into another's export.

**Each batch of fixes then got a new tester, and again each broke something.** No run destroyed sound without an order.

| Fix | Broken by | Then |
|---|---|---|
| O203, N351 | N460, N463, which they had caused; and the older N461 and N462 | Each is fixed, and held. |
| N401 | N470, and its fix by [N501](bugs/N501-the-survey-crowds-out-saving.md) | N501 is open. |
| O263, N224 | N471, N472 | O263 is partly fixed, and N472 is fixed. |
| O221, R31 | N480, N481 | See their pages. |
| N442 | N490 | It is fixed. |
| N293 | Steps that were skipped, in synthetic blocks | That is fixed. |
| O208 | N500 | It is fixed, and held. |
| O263's resets | N510 | It is fixed, and held. |
| O322 | Cues twice in a file that is appended to | That is fixed. |

- **Held:** A1, C2, N490, O281's story, O310, O313's first part, N293, N330, N351's own case, N400, N402 to N404, N420 to N423, N440, N441, N444 to N449, O118, O200, O201, O220, O240, O260, O261, X12, and upgrades from 0.3 with unsaved and unfetched sound.
- **Held in a story that may not reach the changed lines:** O42, O202, O206, O207, O223, O320, O322.
- **Only read:** N443, O204, O222, O224, O262, O264, O313's second part, and the checkers' N291, L13, O280 and O300.
- **Tried by nobody else:** O301, and the amendments of O321 and O322.

**Leads that nobody has followed.**
- An export's talker files with over 256 links; over 512 streams in a gateway's memory; erasing a talker who has over 32 streams.
- An export that is under way may ignore `archive retain --yes`. Exports timed out with one full or narrow server.
- Adding or dropping a loopback archive's token may hide its data. `micmesh host` may not start on a full disk, and knows microphones by position, so a revoked one may return.
- A standby that made its own key raises no alarm. A rotten tombstone is neither repaired nor reported. `meeting export` may hang if the proxy loses power.
- Once each: 38 `lost` frames at a gateway's restart under TLS and overload; 21 s of one talker twice, after a second power cut in mid-fetch.
- N480's scenario misses the 1 dB promise in 18 to 27 frames, all by identity. That may be the checker's attribution.
- Clients without `epoch=` got live frames 5 to 8 s late after an outage, on a busy machine.

**The audit on virtual time** (`benchmarks/stubbed_audit.py`, rooms 5000 to 5023) had a breach in 8 rooms before N404's fix, and in 7 after it:

| Rooms | Breach | Why |
|---|---|---|
| 5000, only before | A client without `saved=` missed 447 of them | It left while frames from the archive ran ahead of their `saved`. They now come from memory. |
| 5005, 5011, 5017 | Erased sound was still in the archive at the end | In the first two the erasure waited for speech that a dead node may hold. 5017 was not traced. |
| 5004, 5006 | A slow client was not told of the close | It was still reading when the run ended. 5006 also lost 3 live frames with three gateways' deaths, as in [X57](bugs/X57-live-frames-with-no-copy.md). |
| 5009 | A gap of 23 s | A late client without `since=` was sent 8 older frames, which is the cost of [O260](bugs/O260-a-stream-rescued-after-a-client-read-past-it.md). |
| 5019 | 0.4 s of a mute was heard | Its gateway was paused, and the rig takes an order with no answer for a confirmed one. |

## The farewell

[Its own page](breaking-the-farewell.md) has that. A desk stood in for the floor after 45 s of an outage, so that rule was taken out.
