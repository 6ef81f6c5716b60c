*Current.*

# What erasing a talker can promise

**The problem.** Every microphone hears everyone. 0.3 erased a talker's own streams and said that the transcript had nothing
that was erased. On five real-day rooms, 7 of 34 erased talkers were still in it under other names. Erasing could even add
words, since a copy that had been hidden as a duplicate came back. Leaving a talker out live had the same flaw, and another:
it depended on recognising the voice, and the audit heard such talkers again for 48 s.

**The choice.** Erase time, not streams: every stream loses the moments in which the talker spoke. They are found from the
`active` of the talker's saved frames. Leaving out live is removed.

What is not saved yet counts as speech. At first that meant only holes within a stream, and the meeting's last seconds. The
audit at 01d5fe5 then found the voice kept in four rooms of 20. In three, the archive had been away and the gateway had died, and the
moments that were missed lay in that outage. Now a moment also goes if nothing of it is saved, or if it is missing between two of
the talker's streams, or before the first that was saved, as far back as its takeovers show. The figures below are from before that change, in rooms where the archive was never away.

## How wide a moment must be

`benchmarks/erasure.py --no-words --rule`, on three real-day rooms (seeds 2702 to 2704, at de7fdd5, training voices). Each of 24
talkers is erased in turn, and the moments are held against the true turns: 946 s of their own, and 6,619 s of others'.

| Least `active` | Margin | Their speech that remains | Others' speech that goes |
|--:|--:|--:|--:|
| 0.5 | none | 55.5 s | 39% |
| 0.5 | 0.25 s | 5.5 s | 44% |
| 0.5 | 0.5 s | 0.3 s | 49% |
| 0.5 | 1 s | none | 57% |
| 0.1 | 0.25 s | 2.8 s | 47% |
| **0.1** | **0.5 s** | **none** | **52%** |
| 0.02 | 0.5 s | none | 66% |

The margin matters more than the threshold. We had guessed the opposite.

## What remains

`benchmarks/erasure.py`, on five real-day rooms (seeds 2700 to 2704, at 4940e38, the readers that are kept for reporting), one run each.
Words count if the transcript has them at the right time, in runs of three or more. Before any erasure it had 2,231.

| Erasing | Talkers still in the transcript, of 34 | Their words | Their speech that remains | Others' speech that goes |
|---|--:|--:|--:|--:|
| their streams | 8 | 43 | all, in the other streams | none |
| **their moments** | **1** | **3** | 13.9 s of 1,202 | 49% |

So it is not perfect: 1.2% of their speech lay outside the moments. The price depends on how many talk at once: 16 to 21% of the
others' speech in the keynote, the panel and the board, 35% in the workshop, and 70% in the reception. That is why the command
and the page say what will go before they erase. The rig gives the erasure every stream that truly is the talker's, as an
archivist would who had heard and merged them all.
