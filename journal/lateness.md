*Current, but for the wait for echoes, which [publishing.md](publishing.md) has removed.*

# Late frames: why, and which of them need not be

A late frame counts as silence. Against an output that is some 15 dB above its noise, 0.3% of frames late costs 0.4 dB,
and a degraded frame in a lively room costs about a third of what a late one does.

## The rig
Such events are too rare to judge by whole rooms. So these figures are from a rig on virtual time with the real
gateway, keepers, coordinator, senders and gathering, and no acoustics: 44 nodes, 8 streams of which 3 talk, a head that
takes 18 ms, and 2,600 to 2,700 kbps, which is a little more than a babble. Shares are of talking frames. The rig is not
in the repository. Chance moves a figure by a third of itself, so only large differences mean anything.

| Late; degraded, in % | Before | After |
|---|---|---|
| Calm (2% loss), 300 s | 0.19; 0.05 | 0.05; 0.05 |
| 5% loss, 300 s | 1.20; 0.22 | 0.77; 0.08 |
| A head killed every 5 s, 130 s (delay at the 99th percentile) | 0.26; 3.1 (244 ms) | 0.19; 3.3 (232 ms) |
| Half the room cut off for 8 s in 16 | 7.6; 5.1 | 3.8; 6.2 |
| 25% loss for 8 s in 16* | 10.7; 2.2 | 9.3; 1.9 |
| 1,500 kbps for 10 s in 20 | 13.1; 22.6 | 8.9; 16.9 |
| The gateway killed for 4 s in 16 | 37.6; 0 | 34.0; 0 |

Before is the parent of 0033b42, and after is 166b138 (* d7fa29b). The first three rows are of a seed that had no part in
any choice; the others of one that only confirmed them.

## What the traces showed
1. **The gateway is deaf for longer than a frame can wait.** That is the floor: it cannot publish without echoes. With 2%
   loss in spells of 20 ms, a spell covers a frame's whole 110 ms in about one slot of 10,000, and several near spells
   do so far more often.
2. **Asking made the queue that caused the asking.** A slot's traffic fills two thirds of the channel. After one burst of
   repairs, frames were late only because they were queued, but the gateway took them for lost. Each was sent again, with
   an unseen choice, its four echoes and a fallback to be safe; and then the next slot's were overdue. The channel is
   first in, first out, so a lull proves that nothing is queued. The gateway now asks only after one
   (`gateway/choosing/chasing.py`), and lines up a fallback only when a first ask has failed.
3. **A stale round trip stopped it from asking.** The median follows a queue within one slot, and comes down only with
   new echoes. For some 60 ms after a queue had gone, the gateway thought that there was no time to ask, and waited for
   the frame until it was too late for a fallback. Asks are now paced by a slow, low estimate.
4. **A dead head's fallbacks were chosen at the last moment**, 225 ms, just as the next signals fill the channel. After
   two slots with no frame they are now chosen by 190 ms.
5. **In a partition both halves sent a whole room's signals**, on one channel. Nodes that have lost the gateway now go to
   thrift 3, since their frames reach nobody.
6. **A jam dropped the heartbeats that would have ended it.** They are 128 ms apart, exactly two slots, so they met the
   full queue every time. In a jam they now go every 27 ms, the room goes straight to thrift 4, and the gateway stops asking.
   Trying the sketches again on a channel that was still narrow cost most of a second each time. The signals' own queue
   tells the two apart (0.5 ms at 4,000 kbps, and 3.3 to 7 at 1,500), so that try now waits 12 s unless it is under 2 ms.
7. **Catching up left half the channel idle**, since a fetched block was counted at 460 bytes and takes about 300. Whoever is
   talking is now also served first. A 4 s outage is made good 1.2 s after the gateway's return, where it took 2.4.
8. **A dead reference was asked for its signal for a second**, if the gateway had missed the others' too, and its stream
   waited. A node that was sending is now given up after 0.3 s. This was found after the table was measured.

## Tried and not kept
At 5% loss, 250 s each:

| | Late; degraded, in % |
|---|---|
| As before | 1.21; 0.66 |
| Fall back at 217 ms, whether or not the keepers have the frame | 1.22; 1.59 |
| All of 2 to 4, and a cap of 217 ms on the wait | 1.42; 0.99 |
| All of 2 to 4 | 0.78; 0.68 |

I had expected an earlier fallback to turn late frames into degraded ones. But a gateway that cannot hear the frame
cannot hear a fallback's echoes either, and the frame that is given up would often have come. Having each sender repair a
block at most every 20 ms, not 8, did nothing that the rig could measure.

## What is left in `partitions`
On seed 311, on virtual time, late frames went from 9.9% to 7.0%, and the gain from 1.0 to 2.1 dB. The second run, at
8e0e3b5, also has a slightly better filter.

The scenario has no gateway for 9 s of its 200, which makes 4.5% of its frames late whatever is done, and so holds every
stream under about 13 dB of SNR. At 25% loss the gateway is deaf a quarter of the time. And the first second of a jam is
lost before anyone can know of it.
