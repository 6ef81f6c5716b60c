*Current.*

# First words, and each phrase once

**Problem.** A stream began about a second after its talker, so half of the words in a talker's first 5 s were wrong. And a
stream that stays open to keep the 1 dB promise carries other people, whose words were then captioned twice.

**Choice.** A new stream opens with backfill from its reference's capture buffer. Frames carry the head's `active`. Captions
mute what is not active, and drop a phrase that a likelier stream also has.

`micmesh day --first-seed 2000 --rooms 20`, tidy, reported readers, virtual time, at bfa0e1f (the filter of 0.2). The second row
sets `_MOST_LEAD_SLOTS` and `_LEAST_ACTIVE` to 0 and `_SAME_SOUND` to 2. Means over rooms.

| | Word errors in the first 5 s | `wer` | `caption_wer` | `degraded_share` | `leak_db` | `gain_db` |
|---|---|---|---|---|---|---|
| With both | 30.5% | 35.6% | 22.4% | 0.9% | -24.1 | 7.9 |
| With neither | 51.8% | 35.7% | 35.3% | 0.5% | -24.9 | 8.1 |
| The best microphone, muted outside turns | 31.7% | 35.6% | | | | |

The standard error of the difference is 2 points for the first two columns, 3.5 for captions, and 0.15 dB for gain.
The first words are now as good as the best microphone's. `wer` did not move: in these rooms it is mostly leaks, which vary from run to run.

**Fetch first, then publish.** Starting the playout at an earlier slot would have been three lines. But a slot that the
reference lacks would then hold up the new stream while every other node was asked. Fetching first makes the backfill only as
long as what came in half a second, and lets the speaker net refuse a noise before any client sees it.

**Wrong guess: a word begins before the tracker hears it.** Backfill first began 4 frames before the tracker's first window.
That was a median of 7 frames before the talker's turn, they held the previous talker's words, and with the new filter they
were a stream's largest leak. It now begins 1 frame into that window. With that and the new filter (63ada47), the first
three panels and three boards of the same day had a median of 21% of words wrong in the first 5 s, and the best microphone 30%.

**Muting by `active` is nearly free.** In five tidy rooms of training voices, a threshold of 0.3 to 0.5 with two frames of
look-ahead and four of hangover lost 0.2% of a talker's loud frames, and removed 43% of other people's.
