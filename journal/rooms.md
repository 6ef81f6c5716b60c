*Current.*

# Simulated rooms

Every figure is measured in these rooms, so they must be no easier than they claim, and cheap enough to make by the
hundred. How talkers move is in [moving-talkers.md](moving-talkers.md).

## Sabine's formula does not give the RT60
Image-source rooms that are wide and low ring far longer than the formula says. So the absorption is found by
measuring (T30, median of 24 talker and node pairs), until it is within 2% or eight tries are spent. Beyond 15% the
scenario is refused.

| room (m) | asked (s) | with Sabine's absorption | ours: 5th, 50th, 95th percentile of all 480 pairs | full pyroomacoustics at our absorption |
|---|---|---|---|---|
| 15 x 11 x 3.4 | 0.50 | 0.80 | 0.45, 0.51, 0.53 | 0.52 |
| 10 x 6 x 3 | 0.45 | 0.62 | 0.44, 0.46, 0.49 | 0.45 |
| 13 x 9 x 3.2 | 0.80 | 1.32 | 0.74, 0.81, 0.83 | 0.85 |
| 6 x 5 x 3 | 0.30 | 0.29 | 0.29, 0.30, 0.31 | 0.30 |

The price: the default room's walls absorb 0.50, not Sabine's 0.36. A furnished room with the same RT60 scatters its
sound and would have more reverberant energy than ours. Anything tuned here should also be tried with a longer `rt60_s`.

## A few late echoes stand for the rest
`compute_rir` took 29, 39, 199 and 11 ms a response in those four rooms, mostly on echoes that come several to a sample.
We take the mirror rooms and the impulse builder from pyroomacoustics, but beyond 24,000 echoes a second keep a random
few, scaled to the same energy. That takes 2.6, 2.5, 4.6 and 1.6 ms, and the energy after 100 ms is within 0.4 dB of the
full method's over 12 nodes (at a single node we have seen 2 dB). Each kept echo is still a true path, so microphones
stay as coherent as their spacing makes them.

## Images are worked out when asked for
The images of 8 talkers at 60 nodes for 120 s would be 3.7 GB as floats. A room's folder holds the 16-bit recording, the
responses and the speech instead: 340 MB. The recording is mixed by the code that later gives the images, and a test
holds that they add up to it within the converter's rounding.

A 60-node, 120 s room with LibriSpeech, on 8 workers of a 32-thread Xeon under a load of 20 to 30:

| `at_once` | wall (s) | CPU (s) | largest worker (MB) |
|---|---|---|---|
| 1.3 | 9.5 | 52 | 300 |
| 3 | 15.5 | 95 | 380 |
| 6.5 | 22.3 | 131 | 480 |

From the cache it takes 0.05 s. The first version took 32 s for the middle row, with about the same CPU: workers sent
their audio to the parent, which appended it to 60 files, and one worker set the noise level while the others waited.

## Turns
Turns are due when the speech so far, shared among `at_once` voices, would have run out, give or take a second. In twelve
90 s rooms asked for 1.3 to 6.5 at once, the worst miss was 2%. Nobody talks more than 90% of the time unless `at_once`
demands it, so a steep `skew` in a busy room is flattened at the top.

LibriSpeech utterances last about 13 s and have no word times. They are read in order and cut at the quietest 150 ms
near a drawn length. Of 52 turns, the last 50 ms was 27 dB below the turn at the median and 13 dB at the worst. Words
are shared out by their letters, which misplaces some at the cuts: Moonshine tiny, reading each dry turn of one room (803
words), had 15.8% errors against that turn's text and 10.6% against each talker's turns joined. So **score joined turns**.
Then only a talker's last cut is uncertain.

## Voices without a download
Twelve eSpeak NG voices read sixty sentences of our own. Moonshine tiny gets 4 to 11% of their words wrong, and 18% for
one (eight sentences each). Four with British accents had 8 to 21%, and were made American. They are buzzy and steady in
pitch: use them for tests and the demo, and real speech for every figure.

## Clocks
A node's microphone reads the recording through the nodes' own fractional resampler, half a second at a time, and
rounds to 16 bits. Tests hold it against computed tones to -60 dB up to 7 kHz, so a fault in that shared code could not
cancel out. It costs 0.06% of a core.

## What is easier than a real room
Walls absorb all frequencies alike, and there is no air absorption, furniture, or noise but ventilation and hiss.
Microphones differ only in gain. A dead one gives exact zeros. What a clipping one cuts off counts as noise, not as part of
a talker's image.
