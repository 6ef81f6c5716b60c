*Current.*

# The clear signal: late echoes go through the filter that is already there

## The problem
Captions had more word errors than the best microphone in keynotes, and as many in panels. Two causes were known. The guard
often sends the bare microphone. And in a hall with loudspeakers, even a perfect estimate of the reference's image is full of
echoes. A signal with neither cannot keep the 1 dB promise, so it has to be a second signal.

Weighted prediction error (WPE) on every channel, and then a second filter, was known to work. But that doubles a head's
work, and needs 32 ms more look-ahead. The whole room may spend 0.4 of a core.

## The options
All were built in a replay of what the heads of 24 real-day rooms heard (seeds 2000 to 2035, LibriSpeech readers of the
training voices, mostly keynotes and panels). One filter serves the room, 1.5% of blocks are lost, and each true turn is given
to the stream that carries it best. Word errors are against the recogniser's reading of the dry turn. Likeness is the
correlation of band envelopes with the dry voice's, times 100. A ± is the standard error of a paired mean. The rig is
`benchmarks/clear_trials` in dcbaf25.

| | Word errors: keynote / panel / board | Change | Likeness | Cores a room | More delay |
|---|---|--:|--:|--:|--:|
| The best microphone | 54 / 55 / 37 | +17.7 ± 2.7 | -12.3 | | |
| The filter's estimate | 47 / 41 / 13 | | | | |
| A. WPE, then a second filter | 42 / 35 / 14 | -2.9 ± 1.1 | +1.1 | 0.37, and more with each head | 32 ms |
| B. The estimate's own echo, predicted from the microphones | 44 / 41 / 16 | -0.3 ± 0.8 | -0.3 | 0.11 | none |
| C. The same, from the talker's estimated images | 44 / 42 / 15 | -0.2 ± 0.8 | -0.7 | 0.10 | 16 ms |
| D. WPE, then a fixed weighted beamformer, capped by the estimate * | 43 / 41 / 15 | -0.8 ± 1.0 | +0.3 | 0.07 | 48 ms |
| E. A's predicted echoes, through the frame's own filter | 41 / 38 / 13 | -2.8 ± 0.9 | +1.2 | 0.11 | 32 ms |
| **F. E in each head, while its talker speaks, as built** * | 40 / 38 / 14 | **-3.2 ± 1.2** | **+1.3** | 0.13 | **none** |
| The clean image | 32 / 23 / 3 | -14.3 ± 1.1 | +5.7 | | |

The rows marked * are of 20 rooms. Cores are the replay's processor time, and include some of the rig's own work.

**The choice is F.** Within a frame, the filter and its post-filter are linear. So the predicted echoes can go through them
alone, and be subtracted from the estimate that is already made. That takes two products of a matrix and a vector in each bin.
With the first tap 48 ms back, no sample's echo needs a later sample, so there is no look-ahead. The shorter delay of 32 ms
was worse in any case, by 1.6 ± 0.5 points.

**Wrong guess: B would do.** It is the textbook factorisation of a convolutional beamformer, which holds for a fixed beam.
Our filter changes in every frame, so the echo in its output is no fixed function of the past. What B subtracts is mostly its own error.

**Wrong guess: more inputs and taps are better.** A talker gives only seconds to learn from, and a poor fit adds noise in
rooms with little echo. Six inputs of five taps equal eight of six (0.3 ± 0.3), and four are 0.7 ± 0.5 worse. Caution pays:

| | Change in word errors |
|---|--:|
| No bin may come out louder than it went in | about -0.9 |
| Five times the loading on a new input | -0.7 ± 0.3 |
| Subtracting only 0.8 of the echo (0.85 was built, since 0.8 lost a little likeness) | -0.7 ± 0.3 |
| Learning that share for each band, which was not built | -0.8 ± 0.4 |
| Predicting up to 6 kHz, and not 4 | -0.2 ± 0.3 |

**Wrong guess: the codec should be shaped for the ear.** Pre-emphasis was about a point worse than the plain codec, at 300
bytes a frame. The number of bytes does matter: 480 cost 0.3 ± 0.3 points, 200 cost 1.7 ± 0.4, and 130 cost 2.2 ± 0.6. So
a head sends no audio when its promised frame is already nearer to the clear one than its share could get.

**Echoes are not the largest loss.** The clean image, echoes and all, has 14 points fewer errors than the filter's estimate.
What the filter leaves and spoils is worth four times what dereverberation has won.

## The gateway
Playout does not know of the clear signal. Its client follows the ordinary events, and each frame's audio is exchanged as it
leaves. So order, labels, resuming and takeovers needed no second implementation, and only that client ever waits.

The first ceiling for all traffic was 3,500 kbps. In two receptions of 30 s, the peak then rose to 3,875 kbps, and late
promised frames from 0.4% to 0.7%. The ceiling is now 3,150.

## Captions
Replays of the clear signals of up to 21 rooms of the whole mesh, at 78b3a4b, with the training voices. Changes are in points.

| | Change in word errors |
|---|--:|
| The stream, in place of its clear signal | +5.8 ± 1.0 |
| **Four beams**, and not a greedy search; two beams | **-1.9 ± 0.3**; -1.2 ± 0.2 |
| **Phrases of up to 10 s**, and not 6; of 15 s | **-1.7 ± 0.4**; -1.6 ± 0.4 |
| With both of those: **a pause of 0.9 s** ends a phrase, and not 0.6 | **-0.8 ± 0.4** |
| With both: **no words for a mean log chance under -0.7** (-0.8 and -0.65 were measured) | -0.4 ± 0.1 and -0.6 ± 0.3 |
| With both: eight beams; the mean of two shifted copies | -0.1 ± 0.2; -0.3 ± 0.3 |
| With both: no check that another stream has the same sound | +1.1 ± 0.5 |
| Padding, dither, a band-pass, cutting out loops, or a lower threshold for the gate | within 0.5 of none |

Four beams take about 1.4 times the processor time, since they share one batch. The least score does not catch babble:
the recogniser reads that as a loop, and is sure of it. So captions also drop a reading in which most triples of tokens are repeats. That took
the words out of four samples of babble, and left four of speech alone. What it does to word errors was not measured again.

## What it comes to
`python -m benchmarks.clear` at db480c9, before the filter was trained again: real-day rooms on virtual time, with the reporting
voices, each run once with a client of the clear signal and once without. Of 44 rooms from seeds 3000 to 3046, two receptions
and one board were stopped unfinished. Figures are medians, and word errors are in percent.

| | keynote | panel | board | workshop | reception |
|---|--:|--:|--:|--:|--:|
| Rooms | 10 | 10 | 7 | 8 | 6 |
| The best microphone | 32 | 47 | 38 | 37 | 70 |
| The stream | 39 | 42 | 29 | 23 | 35 |
| The clear signal | 30 | 35 | 22 | 19 | 34 |
| Captions | 26 | 30 | 21 | 17 | 30 |
| **Captions over the best microphone** | **0.71** | **0.74** | **0.78** | **0.52** | **0.41** |
| The aim | 0.7 | 0.7 | 0.65 | 0.55 | 0.35 |
| The same without the clear signal | 0.95 | 0.86 | 0.71 | 0.59 | 0.43 |
| The same if the best microphone gets the captions' search too | 0.81 | 0.84 | 0.80 | 0.50 | 0.44 |
| Stand-ins, in percent | 5 | 7 | 7 | 10 | 84 |
| Its airtime, kbps | 56 | 64 | 68 | 135 | 46 |
| Its cores | 0.16 | 0.19 | 0.19 | 0.36 | 0.16 |

- With it, `gain_db` changes by +0.3 ± 0.3, `late_share` by 0.000 ± 0.0004, and captions by -4.3 ± 1.3 points.
- `kbps_peak` rises by 89 ± 24. It passed 3,800 in four rooms with it, and in three without.
- Its own busiest second passed 300 kbps in one reception, at 326.
- `clear_late_share` is 0.003 on average. It passed 0.01 in three rooms, where the stream's `late_share` did too.
- Two workshops took 0.45 and 0.60 of a core, on machines whose every core was busy. Echoes were then removed for up to four
  talkers at once. That gained nothing in workshops, so the limit is now 2.5. The cost has not been measured again.

**As real processes it is shed far more often.** In `lively` on 8 cores, about 80% of frames were stand-ins, and in `meeting` 19%
(one run each). One trace of `lively` showed three causes. Heads skipped it whenever their next block was already waiting,
which is a third of the time. A brief want of air held it off for 5 s. Those two are mended in 6d09019, after the table above.
The third is that the room sat at congestion level 1 for long spells, with the clear signal off. That is not understood, and the share
of stand-ins did not fall.
