*Replaced by [learned-filter.md](../learned-filter.md).*

# What a head costs

Heads were two thirds of a room's processor time ([cpu.md](../cpu.md)), even in a meeting, where 1.3 of 8 have anything
to say. The aim was to halve that for at most 0.2 dB. The filter and guard now take 0.52 to 0.57 of what they did, for
about 0.1 dB; 0.56 to 0.63 since part of the saving was spent on sound. **The targets for a room are still missed.**

**How it was measured.** Every call that each head made to its filter was recorded in virtual rooms of 60 nodes and
LibriSpeech, with the truth, and replayed through the filter and the guard. So versions get the very same signals,
losses and plans. For time, versions took turns slot by slot on one core, with the caches emptied before each slot. The
machine was a 32-core Xeon with a load of 15 to 25 from other work, which moves its speed by a factor of two from one
minute to the next: compare along a row only. Receiving and decoding, a quarter of a real head's time, are not in it.

| ms a slot | Before | Native loops (38751dc) | and sleep, and fewer bytes (b871896) |
|---|---|---|---|
| Meeting | 9.4 | 7.0 | 5.4 |
| Lively | 14.7 | 10.3 | 7.8 |
| Babble | 21.7 | 15.5 | 11.2 |
| Babble, awake, until the frame can be sent | 18.3 | 13.3 | 9.2 |
| Babble, built without AVX-512 | 20.3 | | 12.2 |

842744f then updated shapes more often and told the guard more, for the sound's sake. Side by side with the first
column again: 8.8 to 5.6, 14.2 to 8.3, and 20.9 to 11.7.

## The busy slot
None of these changes the output beyond rounding.

| Bottleneck | Cure | Effect |
|---|---|---|
| The fit made one load for each multiplication, on three matrices that overflowed the first-level cache | Blocks of 2 by 2, summed in registers and inverted in place | Low band, ten classes: 1,045 to 515 us. A shape's update: 1,590 to 840 |
| Cues and the refining nets: some sixty numpy calls a round, and a mean over 129 bins taken term by term | One loop makes a tile's cues and runs the net on them; means come from sums of sums | 6.3 ms of a busy slot's 24 before; about an eighth of a busy slot now |
| Each talker's path as 900 kB of phasors, made again with every signature | One tile of them, turned as the loop goes | 0.46 to 0.17 ms a slot, and 0.4 ms an aim to 0.1 |
| Then half of the fit was waiting for memory: each class is 440 kB | The next tile is fetched during the arithmetic | 12% of the fit |
| | The stranger is one tile; only a last round keeps its precision; a band's rounds follow each other | Not measured apart. Waiting is now 18% of the fit |

**Wrong guess:** that cues and net could be two loops. The cues between them were 700 kB for the high band, written
with a stride, and making them took longer than running the net.

## Sleep
A dozing head cost over half of what a waking one did. It still fitted the low band with every class, and ran the
judge and the guard. Now `dsp/wiener/lookout.py` passes frames between turns without any of them: 1.2 ms against 6.5.

What would such a test miss? Turns begin too seldom to tell, so each was frozen as it stood between turns, and then
shown every frame in which its talker was loud enough for muting to break the promise. One meeting, 862 such frames:

| Test | Passes, of frames between turns | Wrongly passes |
|---|---|---|
| The other mics foretell 70% of the reference | 63% | 52 |
| A beam on the talker's shape hears under 30% of it | 73% | 8 |
| Both | 62% | 4 |
| The beam, and the direct path matches under 0.1 | 70% | 1 |
| **Foretold, and the direct path matches under 0.1** (0.07 is used) | **61%** | **0** |

**Wrong guess:** that the first was a guarantee by itself, since a filter fitted to other people should not cancel the
talker. But every shape has learned a little of every voice. The beam passes more, but it and the path are both fooled
by a talker who has moved, so it was not taken. These were a few lines in a script, and have no commits.

A head also stays up for 0.8 s after its talker, for 5 s after its guard overrules the judge, while the survey suspects
that its talker has moved, and if it has no path. With its lessons, it sleeps through 28% of a meeting and 8% of a
lively room. In replay that cost from -0.04 to 0.13 dB in seated rooms, and 0.17 in one with a walker.

It is not free of risk. A talker who has moved, and whose voice another class has learned, looks like anyone else. In a
replay of such a room, from before the survey raised doubts, 119 frames broke the promise with sleep and 117 without.

## Doing less
Changes of a constant, in dB before the guard, on a meeting and a lively room.

| | Meeting | Lively | Taken |
|---|---|---|---|
| Another talker is left out of a frame below a chance of 0.2, not 0.05 | -0.01 | +0.01 | Yes: a tenth fewer classes |
| 10 mics in the high band, not 13 | -0.05 | -0.06 | 12 are used |
| Shapes updated half as often, noise too | -0.44 | -0.24 | No; more often turned out to gain |
| Waking at a chance of 0.1, not 0.03 | -0.05 | -0.28 | No |
| Learning in half as many dozing frames | -0.08 | -0.11 | Only of frames that the lookout passes |
| A talker counts as known after 25 frames, not 50 | +0.01 | -0.06 | No |

**Wrong guess:** that the last two were nearly free. Milder forms of both are in 2978939. On a fresh lively room they cost 0.3 dB
after the guard, for a tenth of the time, and b871896 took them back.

On fresh rooms, the whole mesh on virtual time at b871896, with and without sleep and the constants above:

| | gain_db | leak_db | 1 dB misses |
|---|---|---|---|
| Meetings, seeds 51 and 54 | 7.1 to 7.3; 10.2 to 10.1 | -27 to -25; -39 to -36 | 0 to 1; 0 to 0 |
| Lively, 52 | 12.9 to 13.2 | -30 to -37 | 1 to 0 |
| Babble, 53 | 12.4 to 12.0 | -41 to -33 | 0 to 0 |
| Three walks, 55 | 5.3 to 4.9 | -18 to -18 | 2 to 0 |

Two such runs lose different packets, and one degraded frame can cost a talker decibels. The babble, replayed on equal
inputs, lost 0.1 dB. The one miss was a filtered frame, made from nine nodes, and not a muted one.

## Memory
A head that had grown through several sizes held up to 46 MB for 28 of filter. Its earlier shapes were under the size
that glibc maps apart, and stayed in the heap. Shapes now have pages of their own, and the largest node of a real
meeting went from 66 to 50 MB. That was with `mmap` (348a29d), which a node may not import, since it can also reach
files. The arrays are now only made large enough for glibc to map them apart, at the lab's threshold of 4 MB. A filter
that had grown to 8 talkers then held 33 MB, against 31 with `mmap` and 44 with neither.

## What is left
As real processes on that loaded machine, one run each: the meeting's heads took 1.25 of 2.6 cores, the busiest 0.20
(348a29d); in babble the busiest took 0.30 (b871896).

The profile is now flat. In a meeting the fit is a fifth, and about half is small numpy calls in the judge, the guard
and the separator, no line of which is over 2%. The judge in C might save 5% of a head; it was left in Python, where its
69 cues can be read. Most of a dozing head's time is lessons, and each of the eight takes the same ones.
