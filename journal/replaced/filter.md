*Replaced by [learned-filter.md](../learned-filter.md).*

# The Wiener filter

Each head models a frame as a sum of Gaussian classes, one for each talker: a slowly learned *shape* across
microphones, times a power that changes in every bin and frame. Given both, the multichannel Wiener filter is the best
estimate of a voice. The first version (a54800e) found the powers by three rounds of EM. It gave 16 dB when it was told
of all talkers from the start, and far less in the life that a head really has. Most of this page is about that gap.

**How it was measured.** Offline, unguarded, on eight rooms that the nets never trained in: two boardroom meetings, two
lively rooms, babble, a classroom, a small dry room and one with 4 cm of sway. Each is 120 s of LibriSpeech (the same
16 readers as in training), with coded signals and perfect clocks. A talker is discovered after 3 s of speech, and its
head starts cold then. "Low" is the gain over the reference from 100 Hz to 1.5 kHz, which is quick to run; "full" is
`gain_db` as `micmesh check` measures it. "Misses" are audible frames more than 1 dB below the reference. Choices were made on
these rooms, so the last section has fresh ones. Two trainings of one design differ by about 0.2 dB.

## The loss was in who is who
The first version, as one shared model on six of the rooms, from 100 Hz to 1 kHz:

| | dB | worst talker |
|---|---|---|
| talkers discovered after 3 s | 10.7 | 0.2 |
| all known from the start | 14.8 | 7.1 |
| after 3 s, but told whose turn it is | 12.9 | 1.8 |
| after 3 s, but told the true powers | 14.5 | 5.5 |
| after 3 s, with a fixed class for strangers | 10.6 | -0.6 |
| after 3 s, the best of 35 changes of one constant | 11.5 | 0.0 |

A young shape fits anyone. It learns an undiscovered talker, then fits that talker better than the newcomer's own class
does, and keeps it. A fourth round of EM made that worse (9.1). My first guesses were a longer window and faster
learning; neither touches this.

**Nets in place of EM** (a71ecb5). Since true powers cure it, a small net now predicts them from what a fit shows, and
another judges who is sounding. They train while running the filter, so they see the states that their own mistakes
lead to. The last round is trained on the error of the voices, through the Wiener solve. Letting the stranger learn a
shape, or hand it to the next talker found, changed nothing (14.7, 14.8, 14.8), and went in 07dc160.

**Direct paths** (07dc160). Low gain then wandered between 14.0 and 15.2 from one training to the next, and more
training did not help. Plots showed why: at one table, two neighbours' shapes traded talkers for good. Levels cannot
settle that when gains differ by 3 dB. The survey's signatures, which every node already had, give each talker's delay
to each node from outside the filter's loop. Each bin's match to each path became a cue.

| low, 20 mics | dB | worst talker | misses |
|---|---|---|---|
| trained without paths, eight trainings | 14.0 to 15.2 | -15.6 to 2.5 | 1.8 to 3.7% |
| paths as cues | 15.8 | 7.1 | 0.6% |
| **and as each shape's starting point** | **16.1** | **9.3** | **0.6%** |
| the same weights, given no paths | 14.1 | -15.6 | 3.0% |

## The error was not where the energy is
I tuned on the low band because most of speech is there. But after filtering, 35 to 90% of a talker's error lay above
1.6 kHz, and for a sibilant voice the filter was 7 dB *worse* than the reference at 4 kHz. A hiss has nothing in the
low band, where the judge listens, and a net that sees 250 Hz at a time cannot tell whose it is. The high band got cues
pooled over 1 kHz, nets of its own, and its own choice of whom to learn (02e17c3).

| full, 24 mics | dB | worst talker | misses |
|---|---|---|---|
| the first version (16 mics, six of the rooms) | 9.5 | -3.3 | 8.1% |
| nothing above 4 kHz | 8.5 | -5.9 | 16% |
| three bands, one round above 1.6 kHz | 14.2 | 5.2 | 1.2% |
| two bands, wide cues, one round | 14.8 | 8.4 | 0.5% |
| **two bands, wide cues, two rounds** | **15.1** | **9.1** | **0.5%** |
| the same weights, with a window that falls in 32 ms rather than 64 (af792e9) | 14.8 | 9.0 | 0.6% |
| trained further on that window, five ways, and their averages | 14.7 to 14.9 | 5.7 to 9.0 | 0.5 to 0.9% |

The short fall costs a little, and was taken because it gives the radio 32 ms more for each frame. Further
training gained nothing clear, so the weights stayed as they were.

## What did not pay
These were a constant or a few lines changed in a working copy, so they have no commits.

| | change, dB |
|---|---|
| 12 / 16 / 20 mics in the low band, against 24 (1.2 / 1.7 / 2.3 / 2.8 ms a frame) | -1.3 / -0.7 / -0.25 |
| 24 and 16 mics above 1.6 kHz, against 16 and 11 | +0.1 |
| a window of 3,072 samples, at half as much CPU again (first version) | +0.15 to +0.3 |
| the last frame of each reference as a further channel (first version) | +0.15 |
| a second, slow memory of each shape (first version) | -0.1 |
| replaying recent frames to young shapes | +0.05 to +0.1 |
| the oldest head serving newcomers, rather than a cold head each | -0.05 |
| judging again after the first round | +0.1 |
| refining nets twice as wide | -0.1 |
| forgetting 0.95 or 0.985 a frame, against 0.97 | -0.1, 0.0 |
| weighting the loss toward frames that are near a miss | -0.3 to -0.5, and as many misses |

## Cost
This is as it stood at 21a080e. [heads.md](heads.md) tells how it was nearly halved.

The small matrices are solved in C, 16 bins to a vector. A head whose talker is silent runs one fit of the low band and
the judge, which wakes the rest in the same frame; it learns other talkers in short spells. Learning for only a quarter
of frames in the low band cost 0.05 dB. Shorter spells in both bands, with a deafer sentinel, cost 0.3 dB, and saved 15%.

With 24 channels and the caches warm, a dozing frame takes about 3 ms and a waking one 6 to 8, of which 5 to 7 come
before the frame can be sent (99th percentile: 7 to 12). Heads doze for three quarters of a meeting and a third of a
lively room, so eight of them need about 0.5 and 0.8 of a core; as real processes, on cold caches, they need more. The
shapes take 29 MB. A new plan took 32 ms of each head until shapes were moved in place (21a080e); it now takes about 9,
unless the number of channels changes below 24.

## Faults that tests found
- One microphone 30 dB too loud drowned every cue that is relative to the mean level (-3 dB). Such a mic is now scaled.
- A channel that never arrived grew to 100,000 in the shapes within 90 s, since nothing checked it. It is now forgotten
  after 10 s.
- With a single channel the judge could not tell the talker from a stranger, and muted it. The reference now passes.

One 90 s meeting, looped for 4.0 hours with one channel absent and another a copy of its neighbour, held its gain
(10.0 dB in the second lap and in the last) and never needed the reset that follows a NaN. That was the three-band
filter; the shapes have learned in the same way since.

## On fresh rooms, in the whole mesh
Virtual time, 120 s, seeds 71 to 73, 2% loss, drifting clocks, the guard off (21a080e).

| | gain_db | worst talker | frames that break the 1 dB promise |
|---|---|---|---|
| meeting | 12.8, 13.8, 15.4 | 9.6 | 193 in 5,791 |
| lively | 13.7, 14.1, 13.9 | 8.3 | 74 in 13,205 |
| babble | 14.8, 14.4, 12.5 | 9.7 | 23 in 28,669 |

Still open: a talker's first 5 scored seconds are 4 to 5 dB worse than the rest. And a faint talker who shares its best
nodes with a far louder one has been seen to carry that other voice while silent.

## Training again
`micmesh train-filter --speech LibriSpeech --out src/micmesh/dsp/wiener/weights.npz`, then train the guard
again. It needs only numpy. The weights in use did not come from one such run: they were trained for about 800,000
frames in stages as cues were added, on 48 rooms of the same curriculum.
