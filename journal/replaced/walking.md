*Replaced by [tracker.md](../tracker.md).*

# Talkers who walk

**The problem.** Someone who walked while silent came back as a newcomer. Their old stream lived on, mute, and missed the
1 dB promise in every frame where they spoke alone. Marking every estimate of three rooms with three silent walks each
showed where: of 574 misses, 0 to 3 a walk came in the first word, and nearly all the rest *after* the walker had been
given a new stream. Until then the filter hears a stranger, and the guard mostly passes the plain microphone by itself.

**The way it works.** `dsp/finding/chances.py` gives the chance that a new place is each silent talker's or a newcomer's,
from the voice, the distance, the length of the silence, how much each talks, and how lately newcomers have come.

| chance that it is one silent talker | what is done |
|---|---|
| over 0.8, with a like voice or a walk already begun | The stream moves. Every head forgets that talker's shape (`Group.moves`). |
| over 0.015 | The stream is in doubt (`Heartbeat.doubts`). While that voice sounds, it sends the plain microphone, not silence. |
| unsettled after eight hearings | The voice gets a stream of its own, and the doubt stays until either talker settles it. |
| over 0.9 later on, or 0.4 after 25 s of the voice | The old stream is ended. |

So a wrong guess no longer has to be either a merger or a mute stream. Doubt costs only leak.

## Before and after

The whole mesh on virtual time, LibriSpeech, with the guard of 8b0c606. "Before" is that commit, and "after" adds only the
changes described here. Rooms of 130 s have three walks each, which is five times as many a minute as `walking.toml`.
Seeds 21, 23 and 41 were looked into while the rules were being written; no threshold was fitted to them.

| seed | walks | misses of 1 dB | changes of stream | ghosts | gain, dB | `first_word_s` |
|---|---|---|---|---|---|---|
| 21 | at set times | 4, now 0 | 2, now 0 | 0, 0 | 8.1, now 8.3 | 1.7, now 1.1 |
| 23 | at set times | 17, now 5 | 2, now 0 | 0, 0 | 6.6, now 7.1 | 1.5, now 1.3 |
| 24 | at set times | 0, now 1 | 0, 0 | 0, 0 | 6.7, now 8.4 | 1.4, now 1.5 |
| 41 | all in silence | 107, now 1 | 3, now 2 | 3, now 2 | 7.4, now 6.5 | 1.4, now 1.1 |
| 42 | all in silence | 607, now 5 | 3, now 1 | 3, now 1 | 7.4, now 7.6 | 1.5, now 1.1 |
| 51 | none, 80 s | 0, 0 | 0, 0 | 0, 0 | 6.6, now 6.3 | 1.6, now 1.5 |

The survey alone, on rooms that nothing was tuned on, from a cheaper renderer whose echoes do not sway. All three
layouts, skew up to 1.4, 2% of sketches lost. Seconds are of speech; "open" counts other voices while a stream is in doubt.

| | 24 rooms, 92 walks | 24 seated rooms, and 12 of scattered nodes |
|---|---|---|
| streams too many | 85, now 30 | 0, 0 |
| streams that held two talkers | 3, now 2 | 0, 0 |
| walker heard while a mute stream of theirs is not in doubt, s | 535, now 48 | |
| open, s | 0, now 1,171 | 0, now 96 |
| found after, s (mean of the rooms' medians) | 1.16, now 0.80 | 1.07, now 0.79 |
| ms a refresh, on a busy machine, not side by side | 17, now 19 | 14, now 16 |

## How much a voice can say

Equal error rate in %, between a talker in their seat and a sample from over a metre away, in 33 rooms (58 for the last).

| | 1 s | 2 s | 4 s | 8 s |
|---|---|---|---|---|
| Pitch and band steps at one node, in slots that it leads (8b0c606) | 27 | 20 | 14 | 9 |
| Pitch alone | 28 | 24 | | 20 |
| **Pitch and cepstrum at three nodes, with variances that shrink as it listens** | 23 | 16 | 10 | 6 |
| The same with full covariances | 20 | 14 | 9 | 6 |
| And with voicing, loudness and mean pitch | 19 | 13 | 9 | 5 |

The last two need some 90 more numbers from 16 readers, and hardly help where it counts: at 1% false matches after 4 s,
they know 51 and 52% of true ones, not 49. No embedding was trained. The 18 variances that are used come from those readers too.

## How readily to believe a move

Replayed on 267 new places of walkers. The simulator has no latecomers (99% speak within 45 s), so 152 were made by
hiding the walker's past.

| | walkers who keep their id | given to another | latecomers given another's stream | waiting, s a walk |
|---|---|---|---|---|
| chance over 0.87, patience of 10 hearings | 170 | 0 | 2 | 1.5 |
| over 0.8, 10 | 192 | 1 | 5 | 1.2 |
| **over 0.8, 8** | **184** | **1** | **5** | **1.1** |
| over 0.8, 6 | 173 | 1 | 4 | 0.9 |

**My wrong guess** was that waiting is free. While a voice has no stream, the guard distrusts the filter for everyone who
talks at the same time. Five seconds of that made 76% of one bystander's error, and cost that talker 5.7 dB over 130 s.
It is why seed 41 lost gain. Giving the waiting voice a class in the filter, with no stream, was not tried.

Three more, each now a test or a rule:

- Once the right stream had been ended, the chances were shared out again, and a rare talker's stream went next.
- Two nodes that lost a refresh's sketches counted as restarted clocks, which excuse 0.8 m. A new neighbour so took a
  silent talker's stream in a calm meeting: 14 misses. Now the restarted nodes must be that talker's own.
- Doubts leaked 479 s in the openings of 120 rooms, where everyone is new. Taking walks to be rare in the first minute
  made it 136 s, and no more walks went unnoticed.

## A walker heard twice

Found in a real-time run of `walking.toml`, in its own seed, so that scenario no longer tests this afresh: 864 misses. A
walker's old place went on fitting their voice after the new one was found, which ruled the walker out, and a silent
talker was blamed. Now someone who was stirring as a like voice began to walk may linger for 2.2 s. The survey alone, on
300 to 460 s of that room at eight alignments of the refresh: streams too many 2, now 0; holding two talkers 2, now 0;
mute and not in doubt 74 s, now 6. Without asking for a like voice, the 24 walking rooms above had one more stream too
many. With it their counts are unchanged, as are those of 12 seated rooms and of 24 fresh walking rooms. Those fresh rooms
are worse than the table, with or without this rule: in 96 walks, 37 streams too many and **9 that held two talkers**.

## The first word

65% of newcomers lead two slots of their first hearing and are very clear. If they are far from everyone and like nobody,
they now get a stream at once. Their first reference is then 1.5 dB short in about 1 case of 100.

That rule could give a seated talker two streams. In a real run of `venue-1020.toml`, on its own seed, one room's first
talker got a second at 4.8 s, and the first stayed mute: 308 misses. Replaying that room's survey with nodes that join
late did the same. A place measured without its nearest nodes is never recognised again, and seems far from the true one.
So one hearing now does only if nine nodes in ten sketched it, and not within 2 s of a room's first words. The fix was
chosen on that room, so the venue's seed is no longer a fresh one for it. The real run's sketches were not replayed.

| | before | **now** | never at one hearing |
|---|---|---|---|
| two streams, in 600 draws of that room's start | 7 | **0** | 0 |
| in 150 where 65% of nodes go unheard for 0.5 to 1 s | 26 | **3** | 3 |
| found after, s, in 32 seated rooms (their other figures are the same) | 0.77 | **0.86** | 1.05 |
| that room's whole mesh on virtual time, once: gain in dB, misses | 11.1, 0 | **11.1, 0** | 10.3, 5 |

The three that are left were heard twice without their nearest nodes. Nothing merges such a pair.

## What is left

- **The first word after a silent walk still misses**, by up to five frames: it comes before any sketch, and the head may
  take it for noise or for a neighbour.
- A walker in three still changes id, and the old stream counts as a ghost until it is ended.
- Two people within 0.3 m are one place, and share a stream. The simulator can end two walks that close together.
- Along a row of nodes a walker is sometimes seen twice, and the double may be given a stream, or a neighbour's.
- A vent still got a stream in 2 of some 250 rooms. Doubts do not survive a change of coordinator.
