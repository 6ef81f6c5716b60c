*Current.*

# Moving talkers

**The problem.** A mouth that sways 3 cm changes what a microphone hears by only 9 dB less than the sound itself, so a
filter tuned on still talkers is tuned on a room that does not exist. pyroomacoustics has no moving source. The exact
way is a fresh response every few milliseconds: at 2.5 ms for a response, one every 16 ms would take an hour for a
two-minute room with three talking. And the checker needs any talker's image at any node afterwards, so whatever the
recording was made from must fit on a disk.

**The trial** (`journal/moving_talkers_trial.py` in commit 4e0cf21). One LibriSpeech talker with `sway_cm = 3`, 12 s,
the default room, 12 nodes from nearest to farthest, mean of three seeds, 100 Hz to 7 kHz. "Exact" is a fresh response
every 16 ms. The last column is what matters to a filter: the share of the sound at those 12 nodes that no 4 or 8 fixed
vectors in each bin of a 2048-point STFT explain, and which therefore cannot be nulled.

| model | error from exact, nearest / far node (dB) | change from still (dB) | beyond rank 4 / 8 (dB) |
|---|---|---|---|
| exact | | -9.2 / -8.3 | -21.4 / -31.9 |
| still | -9.2 / -8.2 | | -26.6 / -42.9 |
| only the direct path moves | -16.0 / -9.6 | -10.7 / -15.2 | -24.0 / -37.6 |
| cross-fade from rest to rest (2 s) | -22.4 / -21.8 | -9.9 / -8.7 | -21.7 / -32.5 |
| cross-fade every 250 ms | -48.9 / -48.2 | -9.3 / -8.4 | -21.4 / -32.0 |
| **twelve directions** | -22.3 / -17.6 | -9.3 / -8.3 | -21.3 / -31.9 |

"Twelve directions" splits a seat's reflections into twelve responses, by the direction in which each path leaves the
mouth, and feeds each the voice shifted by how much that direction has got shorter. The direct path is exact.

**The choice: twelve directions.** By the last column it is as hard as the exact room, to 0.1 dB, and it stores twelve
responses for each talker and microphone however long the run is. Cross-fading needs a new one for every glide (about 60
in two minutes, 1,800 in an hour) or, to be accurate, eight times that. Moving only the direct path would have left 3 to
6 dB less that cannot be nulled.

**Wrong guess.** We expected cross-fades to be poor, because two responses 4 cm apart cancel each other in the treble,
and the twelve directions to be the most faithful of the cheap models. They are not. Speech has little treble, and even
the 2 s cross-fade is nearer to the exact waveform at a far node. Our echoes move by the right amount in slightly the
wrong directions. The model is kept for its cost and its difficulty, not for its waveform.

**Walks** get a fresh set of twelve every 0.4 m. Only the reflections are cross-faded, over 16 cm between two sets.

**Not modelled.** Mouths radiate equally in all directions and heads do not turn. A walker stays at seated height and
passes through tables.
