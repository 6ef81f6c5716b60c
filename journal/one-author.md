*Current.*

# One author for each stream

## The problem
Until f312ac6 a new gateway went on under its predecessor's stream ids. So it had to find out what had been published
before it could choose anything: it claimed a term in the archive, had the keepers vote on each open frame, and adopted the
winners. When a gateway and its keepers were lost together, nobody could know, and one frame got two contents. And since a
stream is saved in order, a backlog held up every new frame: with two keepers dead and four restarts, for 103 s.

## The choice
A stream's id is made from its gateway's term. Nobody else can publish it, so copies of a frame can never disagree, and one
copy from anywhere, at any time, is enough. A successor opens new streams and links them.
[docs/internals/live.md](../docs/internals/live.md#takeover) and
[docs/internals/saving.md](../docs/internals/saving.md) describe the result.

That leaves one question: where does the successor begin, so that there is no gap and at most 1 s is repeated?

| Option | Why, or why not |
|---|---|
| After the last frame in the archive | The archive may be minutes behind, or away. |
| After the last frame that a keeper has | A gateway that no keeper hears goes on publishing, so the repeat has no bound. |
| **At a frontier that the leader announces, and may pass by only 15 frames** | Every node remembers it. The price: a gateway that no two nodes hear stops within 1 s. |

Claims, votes, adoption, the backlog, reserves and speculation have gone. The price is that ids change at each takeover,
which `stitching.py` hides from listeners, and that a live frame whose every copy is destroyed is gone. Its sound is then
fetched again into a linked stream.

## Figures
With two keepers dead and four restarts, the slowest `saved` takes 1.8 s (stubbed sound, seeds 301 to 306). The fault
scenarios ran once each on virtual time, with LibriSpeech, at b379a57 or with the mends that followed it. No promise of
labels, saving or order was broken, but in gateway-gone, as it should be. [audit-0.4.md](audit-0.4.md) has the explorer and the audits.

| Scenario | `recovery_s` | Live frames never saved | Unlinked changes of stream |
|---|--:|--:|--:|
| blackout, at 8bacfd9 without the early end (below) | 8.1 | 0 | 0 |
| blackout-one-dead, likewise | 12.9 | 0 | 0 |
| gateway-away-one-dead | 12.4 | 0 | 0 |
| stall-and-restart | 0.6 | 0 | 0 |
| gateway-gone, with a standby | 1.3 | 0 | 0 |
| stale-quorum; archive-rolled-back | 1.5; 2.2 | 0 | 0 |
| stale-quorum-wiped | 2.4 | 1 | 3 |
| power-cuts | 1.8 | 2 | 14 |
| storm; thin-radio | 2.9; 6.1 | 0 | 0 |
| fallbacks | 2.5 | 0 | 0 |

`fallback_loss_db` is 0.92 in fallbacks, and 0.93, 0.70, 2.00 and 0.57 with seeds 301 to 304. At 650de53 the two
blackouts took 14.6 and 14.5 s, close to their limit of 15, with no unlinked change.

Failover, replication, playout and the keeper went from 3,167 lines to about 3,000: far less than the prototype promised,
which had no lease, deletion or bound on what a takeover repeats.

## Wrong guesses
- *A successor can tell from the time of the last announcement which streams have ended.* It missed streams whose `end`
  had not reached the archive. An `end` is now a record like a frame, which keepers sync and offer.
- *Replication can gather frames for 20 ms.* Those were the frames lost at every kill: 14 in one run of `storm`. They now go
  at once, and only the acknowledgements are rationed.
- *A lease renewed four times a second costs nothing.* It held catching up to 465 frames a second, against 600 before. A
  full window is now announced at once, and the keepers sync for it at once.
- *What the archive holds needs no saving.* A gateway can store a frame and die before it says `saved`. Its successor now
  saves again whatever is offered past the announced point.
- *The archive's summary says which streams are open.* Not while a server that alone has a link or an `end` is away. The
  successor then took a stream over twice, or repeated 28 s. It now waits up to 25 s for that server, and leaves alone any
  stream whose plan id has gone on under a later term.
- *One reply a second tells a candidate of a mute.* That was enough while a takeover took seconds. A candidate that lost
  the one reply led after 0.2 s, and published `lost` frames through the mute.
- *Behind a queue, any microphone that has been heard will do.* A successor's own catching up makes a queue, so six streams
  shared one talker's microphone for 4 s, and `fallback_loss_db` was 4.6. The rule now holds only once the queue has
  outlasted every cut in repairs.
- *A standby that hears nodes and no leader should take over.* Without room time it cannot read the leader, so one that
  restarted inside a partition deposed a healthy leader when that healed.
- *A stream that waits for a silent node can end after 10 s, and its rest follow as a linked one* (b379a57). That met the
  explorer's limit on catching up only because nobody could see the wait, and the rest was forgotten if the gateway died
  meanwhile. It was removed. One run each of blackout-one-dead at 8bacfd9, on virtual time with LibriSpeech:

  | | `unlinked_stream_changes` | `wrong_same_talker` | `fallback_loss_db` | `recovery_s` | `delay_p99_ms` |
  |---|--:|--:|--:|--:|--:|
  | With the early end | 2 | 1 | 3.42 | 0.1, which means nothing | 91,026 |
  | Without | 0 | 0 | 0.26 | 12.9 | 93,310 |

## Three faults that rebooted nodes brought out
- **Sound of another moment** (brief schedules 301247 and 3481). We suspected that a successor fetched slots of a new time
  base. The trouble was that the time base was *not* new. A node that had heard room time only through a queue never
  confirmed it, but when the master died it stood in all the same, 63 and 36 ms late, under the old name. The gateway's
  times of capture still went by the old clock. Now a node whose master is silent takes anyone's answers, and one whose
  quickest round trip leaves over 16 ms in doubt waits for the others, and then begins a time base of its own. To begin
  one after every such reboot would be simpler, but would give up the audio that the nodes have spooled.
- **`lost`, though recorded** (301961). A node that was paused before it had room time threw away, at the gap in its capture,
  all that was waiting to be cut into slots. It now keeps that by its own sample numbers.
- **Over 1 s repeated** (300721 and 302303). Every witness had rebooted, so the frontier came from an archive that was 1.3 s
  behind. The missing frames were rescued before the successor had any sound, and it took no notice. It now moves on.

## Known limits
- [holes.md](holes.md) has since mended the wait for a dead node, false `lost` frames and takeovers that repeated over 1 s.
- When every node reboots at once, the tracks are new, and only their voices can link them to the old ones. If the gateway
  loses power with them, as in power-cuts, no voiceprint is left either, since none is ever on a disk. So it embeds each talker's last seconds
  again, from its journal ([resuming.md](resuming.md#voices-after-a-power-cut)).
- A stand-in for the time master may be up to 16 ms out, and later times of capture with it.
- When every node reboots into a jam that lasts over 5 s, room time may begin anew although the gateway lives, and the
  streams then end where they were.
