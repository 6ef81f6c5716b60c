*Current.* It follows [slips.md](slips.md).

# `separate` checks a file's time by its sound

## The problem

The command believed that one file's channels are in step (CN2), and that a recorder can only lose time (CN3). It did not say when the microphones could not tell talkers apart (CN4).

## Channels

The rooms had four microphones and three talkers, for 40 s. The figures are the median match of a second with its talker, in dB, for two seeds.

| One channel is late by | Left as it is | Every lag of 5 ms or more taken out |
|---|--:|--:|
| Nothing | 21.7, 15.5 | 18.7, 15.5 |
| 10 ms | 21.5, 18.3 | 18.1, 15.1 |
| 20 ms | 19.8, 17.5 | 18.1, 15.1 |
| Three channels, by 10, 30 and 80 ms | 10.6 | 18.9, as four files |

The first version took out every lag, as the library does. That cost a sound file 3 dB, since the travel of sound looks like a lag, and so it was deleted.
A file is now left alone unless its channels differ by 25 ms, drift, or slip by 5 ms in all. Then each becomes a take of its own.

With any slip counted, one of twelve sound files was split needlessly, by a single slip that was not there. The limit of 5 ms came of that, and those files were not played again.
Always splitting would be the simplest rule. It would pay those 3 dB on every file, and leave out a channel that hears only its own talker.

**A lead:** the library still takes out lags of 5 to 25 ms, and probably pays the same.

## Time that only some takes have

A vote alone was rejected. Several recorders can be paused by one hand, and the speech that one other recorded meanwhile would be thrown away. So new sound always stays.
A repeat is found in the take itself, by the autocorrelation of the signs of its steps, and needs no vote. It must be no longer than the gap, or it is [the room's own](bugs/BT2-looped-music-was-taken-for-a-repeated-buffer.md). Silence needs most devices against it.
Noise that a recorder invents is still taken for new sound.

## Files that are not one person each

Twenty simulated rooms, with voices that were kept for development:

| Sign | One spot | Spread out | Verdict |
|---|--:|--:|---|
| The highest odds that two files of different people are one person's | Up to 6.4 | Up to 7.6 | Useless. In the case that showed the bug, two pairs of three that were one person's scored under 4. |
| The least coherence of phase at 160 to 400 Hz | 0.38 to 0.70 | 0.02 to 0.35 | Noise lowers it. |
| The same, weighted by power, real part; in 36 rooms | 0.93 to 0.96 at 9 cm; 0.71 to 0.78 at 20 cm; 0.45 to 0.57 at 30 cm | At most 0.32, from 60 cm on | Chosen, with a limit of 0.6. |

A coded copy (E7) and sound that is played twice (R202) are as they were.
