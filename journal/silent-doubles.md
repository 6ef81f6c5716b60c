*Current.* It follows [purity.md](replaced/purity.md) and [shared-places.md](shared-places.md).

# Streams that pass for somebody else's

## The problem
[A day of 49 fresh rooms](a-room-in-one-core.md#a-fresh-day) missed the 1 dB promise in 1 frame of 91, and five rooms had 85% of the misses. In each of the five, one stream had come to be mostly the voice of somebody who had another stream.
It then stayed open, and was silent through that person's turns. A mistake of a second or two thus cost minutes of misses. The bugs are
[H103](bugs/H103-a-leavers-stream-waited-as-their-successors.md), [H105](bugs/H105-a-moments-stranger-waited-for-good.md), [H106](bugs/H106-a-remark-under-the-loudspeakers.md) and [H107](bugs/H107-a-presenter-had-two-streams.md).

## The choice
A stream may be silent for long only if it is plainly one person's, and nobody else's. Otherwise it ends. Fewer such streams are also made.

1. A stream that loses its track waits only if it has 2 s of its talker and little of others, unless the place has proved shared.
2. A stream ends after 3 s of silence if it sounds like a holder of the loudspeakers' microphone who has said more, or if it began under one and has under 2 s of its own.
3. A candidate that only picks up a holder's voice gets no stream.
4. A track that a presenter has left is no second holder, so the tracker goes on following their walks.
5. A stream that begins while the loudspeakers are still heard has no backfill. It had 0.3 s, which was 38% of one stream.
6. A doubt under loudspeakers marks no frame as fragile. The guard sent the soft frames and muted the loud ones, and the gateway mended each cut by sending the loud frame after all.
   That was the largest way in for the presenter, with up to 19% of a questioner's stream, and none of it is left.

## The rooms
Rooms of the real day on virtual time, with LibriSpeech and no words, each played once, on 6206a5eb with and without the changes. Seeds 961000 to 961050 were given loudspeakers, whatever they drew. Gain, leak and degraded share are means.

| Before, after | Misses | `snr_checked` | Worst room | Gain, dB | Main talker's | Leak, dB | Degraded, % | Changes of stream | Wrong links |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 11 rooms that the rules were made on | 1,726, 226 | 19,605, 16,214 | 813, 115 | 8.7, 8.7 (0.0 ± 0.3) | 2.6, 3.3 | -34, -35 | 1.8, 1.6 | 6, 16 | 0, 0 |
| 10 others with loudspeakers | 51, 33 | 14,731, 14,585 | 25, 16 | 7.2, 7.6 (+0.4 ± 0.3) | 4.4, 3.4 | -37, -40 | 2.0, 1.6 | 1, 12 | 0, 5 |

**Fewer frames are checked in the first row**, since a talker's turn was checked once for each of their streams. The four rooms that lost a lasting double of the presenter and 940030 account for nearly all of that.
The second row has no room that missed by the hundreds, so it shows what the rules cost, and not how often they help. Only a whole day can show that.

Those rooms were played before rule 4, and with rule 3 only for a candidate that the tracker had heard before the holder. With both as they are now, six of the first eleven were played again.
Keynote 961040 went from 115 misses to 4; it had 31 at first. The other five had 33 for 34, and lost 0.1 dB.
The five wrong links led to one more change: nothing is linked to a short stream that began under the loudspeakers.

Eight of the 21 were played on the final code, five of them for their wrong links or poor figures. Against 6206a5eb they had 81 misses for 1,648, gained 5.5 dB for 5.7, and leaked -33 dB for -32. Two wrong links remain, in one roving panel.
**Roving panels swing widely.** Three changed by +3.8, -1.5 and -3.5 dB. In the last, 940021, degraded frames were 43% of one stream's energy, and it passed for nobody's. That was not traced; the run before had gained 0.6 dB there.

The changes were not played one by one, since any change sends a room down another course. Rule 1 is what mends 940015 (813 to 0) and 940023 (68 to 21), and rule 2 what mends 940030 (642 to 1).

## What failed
| | Result |
|---|---|
| Ending every stream with under 2 s of voice, in any room with loudspeakers | Ten rooms had 209 misses for 1,668, but gained 8.4 dB for 9.2: each such talker's next turn began a second late. The narrower rule, with 3 and 6, had 177 and 9.4 dB. |
| Never muting a holder's stream in doubt, in a replay of its frames | It saved 80 misses in three rooms, and added up to 67% of other voices to streams behind a roving microphone. |
| The same, only once the doubt has lasted 1.3 s | It saved 47, and added 16 and 19% to two streams that were already nearly half other people's. |

**Wrong guess:** that a stream fills with the presenter through its open rests. By energy, the gateway's splices and the backfill came first.

## Halls with walkers
The 16 halls of [shared-places.md](shared-places.md#in-the-whole-mesh), seeds 8300 to 8315. None was looked at for these rules, though earlier ones were chosen on them. The first two rows are from that page.

| | Gain, dB | Worst hall | Halls under 4 dB | Misses | In the median hall | Changes | Wrong links | `snr_checked` | Degraded |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 419c8d74 | 5.9 | -0.9 | 2 | 391 | 6 | 8 | 1 | 32,185 | 0.9% |
| With waiting streams, before the speed work | 6.4 | 1.9 | 2 | 840 | 7.5 | 3 | 0 | 32,866 | 0.9% |
| **Now** | 5.9 | -0.3 | 3 | 709 | 5 | 4 | 0 | 32,510 | 0.8% |

**The aim was half the misses and changes of 419c8d74, and no hall under 4 dB. Only the changes meet it.** The halls were not played just before these rules, so the loss of 0.5 dB may be theirs or the speed work's.
Fourteen halls have 105 misses, and two have the rest:
- In 8311 (421), two alike voices end up 0.2 m apart. Neither the place nor the voice tells them apart, and two streams are each about 60% one and 35% the other.
- In 8305 (183), a stream begins with one person's 3 s, and 100 s later gets a turn of another. That makes it the second person's, and 153 frames of its *past* become misses. No rule that ends a stream once it is mixed can mend that.

Halls 8300 and 8308 gain 3.7 dB with about ten misses and no ghost, so identity is not what they lack.
For the first two, [waiting streams, doubts and cut turns](shared-places.md), [splitting a track](bugs/L1-neighbours-lose-their-streams.md) and [a retrained speaker net](speaker-net.md) have all been tried.
What is left is a speaker net that tells alike voices apart in an echo, and a filter with two sources at one place. Neither exists here.

## Not traced
Workshop 940038 has 53 misses, of two people who speak at once at one place ([L1](bugs/L1-neighbours-lose-their-streams.md)). It was not played again.
Nor was `meeting-2` of `venue-1020`, which missed 352 times in one run on a full machine.
