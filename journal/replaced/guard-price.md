*Replaced by [learned-filter.md](../learned-filter.md).*

# Lowering the guard's price

## The problem
An error budget of nine 90 s rooms (seeds 311 to 313, the whole mesh on virtual time, at 5a40251) showed where gain was lost:

| | meeting | lively | babble |
|---|---|---|---|
| The filter alone | 13.8 dB | 13.9 | 14.4 |
| With the true best gain in each of the guard's 12 bands | 14.9 | 14.6 | 15.0 |
| With the guard | 8.8 | 11.1 | 12.6 |
| Share of that error which is in plain frames | 81% | 53% | 37% |
| Share in the worst 1% of frames | 39% | 24% | 22% |

So the guard cost three to five times what any better blend could win, and the cost lay in frames that it was afraid to filter.
Taken together they were not close calls: filtering would have left 6 to 8 dB less error in them.

## How options were compared
A guard can always buy gain with misses, at about 0.9 dB for each doubling. So each was judged by **its gain at an equal
number of misses**, in 283 rooms of the training curriculum. Every room was judged by one net that had not learned from
it (four folds), a talker counts for at most two misses, and rooms with walks were left out of the figures: 623,000
frames. Differences under 0.15 dB are noise. These are replays of marked frames from virtual time; the losing options
were changes in a script, and have no commits.

| One net, and what it is told | at 100 misses | at 50 |
|---|---|---|
| The 166 features as they were | 10.4 dB | 9.6 |
| And the *origins* of what was kept and what was removed, in five ranges | 10.8 | 10.0 |
| **Origins over the whole band only, with their running means** | **10.9** | **10.0** |
| Both | 10.9 | 10.0 |
| And all that the filter's judge sees of this talker, its rival and the stranger (231 more) | 10.8 | 9.9 |

The origins (`dsp/wiener/origins.py`) ask the one question that the guard fears: was that my talker whom I removed? They
take the match to each talker's direct path, and each microphone's level, averaged over just the bins that were removed.
The judge had such cues already, but for the frame as a whole, where the loudest voice hides the rest.

| With both, and | at 100 | at 50 |
|---|---|---|
| 4 epochs | 10.9 | 10.0 |
| 10 epochs | 11.0 | 10.0 |
| Twice as wide; a third layer | 11.0; 10.8 | 10.2; 9.9 |
| Noise on the features of 0.03 or 0.25, for 0.08 | 11.0; 10.6 | 10.1; 9.6 |
| Three nets | 11.0 | 10.1 |
| Three nets, and a cost of error that is linear, or a square root | 11.0; 11.1 | 10.2; 10.2 |
| Three blends trained to avoid misses, in place of three depths of one | 10.6 | 9.6 |
| **Half of the rooms** (8 epochs) | **10.4** | **9.5** |

Nothing about the net mattered, but each doubling of the rooms was worth half a dB: what it lacks is examples of rare
misses. Half of the time to gather a room had gone on subnormal numbers, in filtering a silent talker's image (33dd9a9).

**Wrong guess:** that a blend which hedges in its one doubtful band would be cheaper than a shallower blend. In most
misses a single band does hold over half of the error. But the hedging blends were no better at guessing which.

About half of the misses are not worse than the reference at all. They are worse than another of the 24 microphones,
which happened to hear that frame better. A filter cannot name fewer nodes than it uses, so that part stays.

## Making the filter err less
One filter for all of a room's talkers, offline and unguarded: three meetings, four lively rooms and a babble, 90 s each.
Misses are against the reference, after a talker's first 5 s.

| | gain | misses |
|---|---|---|
| As it was: shapes take whole steps, every 6 or 8 frames | 14.71 dB | 17 |
| Steps of 0.7, and a longer memory | 14.87 | 9 |
| **The same, every 4 frames** (6% more work) | **14.95** | **6** |
| Steps of 0.7, and 16 microphones in the high band for 12 | 15.00 | 8 |
| Steps of 0.7, and three times or a third of the prior | 14.63; 14.72 | 8; 21 |
| Steps of 1.5 (from 14.75) | 14.47 | 37 |
| A second pass in 32 ms windows, by a net of its own (26ceace; from 14.75) | 14.87 | 8 |

**Wrong guess:** that second pass. The filter's 128 ms window cannot follow a consonant, and a first trial gave 0.36 dB
and halved the misses. But that trial scored each frame by its own transform, into which sound below 62 Hz leaks, and the
net was free to put that sound back; I take that to be most of the difference. Scored over whole streams it gave
0.12 dB for about a fifth more work, so it went (e8a57fd).

## The choice
The guard has the origins, and learned from 613 rooms: those 283, and 330 more with the smaller steps above, gathered
before b871896 and the last changes to finding talkers. So `train-guard` would not give these very weights. On rooms
that neither the old weights nor the new had seen, both run over the same frames of that filter:

| | Price | meeting / lively / babble, dB | Leak in meetings | Misses in those 85,400 frames | In 146,000 of the curriculum |
|---|---|---|---|---|---|
| No guard | 0 | 13.2 / 14.1 / 14.9 | -57 dB | 512 | 2,066 |
| Old | 3,000 | 8.1 / 11.3 / 13.1 | -20 | 1 | 82 |
| New | 3,000 | 8.8 / 11.4 / 13.6 | -28 | 1 | 39 |
| **New** | **1,000** | **9.9 / 12.4 / 14.2** | **-29** | **2** | **48** |
| New | 300 | 11.1 / 13.2 / 14.6 | -42 | 7 | 76 |

The price is now 1,000 for a filtered frame. It was chosen on these rooms, so they are not fresh for it. Filtered misses in the curriculum were 19 against the old guard's 15, and
wrong silences 29 against 67. Nearly all of those silences are walkers', and these figures leave out the rule that keeps
a walker's stream open. The prices of silence are unchanged, but in the last row, where they are 300 and 100.

A meeting still pays 3 dB. Its talkers sit close together and have each spoken for only seconds, and the guard predicts
two or three times the misses that such rooms turn out to have: it cannot tell them from rooms in which someone walks.
