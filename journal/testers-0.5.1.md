*Current.*

# Three testers of 0.5.0: what held, and their leads

Three testers, who wrote none of the code, ran the unchanged programs of ec6774fb as separate processes. They found 19 bugs, which have pages in [bugs/](bugs/README.md): QO2 to QO8 in the operator's tools, QL1 to QL8 in the clients and connectors, and QC1 to QC4 in the core. There is no QO1.
A lead is a suspicion that was not shown twice. Unless it says otherwise, it comes from reading, and nobody has followed it up.

## The operator's tools

**What held.** In about 210 short meetings in seven minutes, with deletions and expiries, no saved frame of a kept meeting was missing, and none of a deleted one was left. `verify` and `scrub` exited with 0. Few of those meetings had speech.

**Leads.**

- `delete --stream` of a stream that is not among the last 256, while its store is away, may give no order, though the manual says that it stands (`_extent_of`). In two runs the sound was still in NATS, and was deleted.
- While stores are unread, `archive export` may be `whole`, and `delete` may miss their takes. Both now say so ([QO3](bugs/QO3-retain-before-the-store-was-read.md)).
- The reconciler's `frames_lost` raises no counter, and `deploy/alerts.yml` goes only by the counter.
- `archive export` has no handler for SIGTERM, so it may leave raw sound in a hidden folder.
- The alarm that segments were damaged on every server seems never to clear (`Scrubber.lost`). That was so: [AL1](bugs/AL1-the-alarm-of-a-loss-never-ended.md).

**Not run:** a whole venue under TLS with renewals and faults, and upgrades.

## The clients and connectors

**What held.**

- Ogg and WebRTC ended within 0.2 s of a revocation, of their maker's, and of an expiry, also with another room's gateway dead. Another token's went on.
- Tokens for one room got nothing of another on 18 paths, with the lists and the search.
- Chromium played WHEP with offers of audio, of audio and video in either order, and of two audios.
- Three runs had two rooms, two proxies, a captioner, and 110 s of kills, pauses, cuts, mutes and edits of the rooms' file. `Client.events` got all 26,504 frames in order, and each `saved`. No transcript had a line twice, or a hole outside a mute. `rtp` and `captions` never exited.
- In mid-meeting a room's addresses were changed, it left the servers' list for 12 s, and its captioner was revoked. No frame or line was lost.
- The readers of a rooms' file and of a word list misread none of their variants.

**Leads.**

- `micmesh captions` says nothing of a `withheld` gap. Paused over a change of meetings, it skipped 20 s in silence, where `listen` exits with an error. This was seen once.
- Each search queues up to four old transcriptions, in the one queue that today's export also waits in.
- `meeting transcript` reads the talkers before it waits, so streams that are saved meanwhile print as "Someone".
- A client of two proxies gives up at the first one's 404, as while a new room is only in the other's file.
- An empty word list clears the meeting's, and says nothing. Entries with bullets or quotes are taken as they are.

**Not run:** Whisper, phones that send sound, TLS, and standbys.

## The core

The tester played long, overlapping faults, links with delay and loss, and edits of two rooms' files, and judged the clients' records with a checker of their own. With 5% loss on both gateways' links, one checked run lost no frame. The report has no other figures of what held, and no leads.
