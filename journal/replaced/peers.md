*Replaced by [peers.md](../peers.md). This is how the peers of version 0.2 were tuned, in tidy rooms.*

# The peers, and how each was tuned

**The problem.** A table in which the peers were set up carelessly proves nothing. So `micmesh bench` gives them every
advantage that is cheap to give, and each was tuned for `gain_db` before it was compared.

**What they get that micmesh does not.** Raw 16-bit audio, perfect clocks, no loss, the number of talkers, and each
talker's best microphones from the truth. For word errors the truth mutes them outside their talker's turns, as it does
the checker's best microphone; micmesh must find its own silences. Each of their outputs is credited to its talker even
if that talker explains under a third of it, where a stream of micmesh's would be a ghost. Otherwise the scoring is the
checker's own code (`compare_in_step`, `word_error_rate`), by which the best microphone scores 0.00 dB.

All figures are `gain_db` on one room each of meeting / lively / babble (seed 12, 90 s, LibriSpeech), which the README's
table does not use. The choice is in bold; ties went to the simpler.

## Automixer
Each talker gets the direct out of its best microphone, with a gain of that channel's share of all channels' level.

| level, and its memory | gain (dB) |
|---|---|
| amplitude (Dugan's rule), 10 ms | 0.5 / 0.2 / 1.4 |
| amplitude, 30 ms | 1.0 / 0.2 / 1.3 |
| amplitude, 100 ms | 1.1 / -0.1 / 1.0 |
| power, 30 ms | -0.1 / -0.8 / 0.6 |
| root of amplitude, 10 ms | 0.9 / 0.9 / 1.2 |
| **root of amplitude, 30 ms** | **1.1 / 0.9 / 1.1** |
| the same on the nearest microphones | 0.6 / 0.9 / 1.1 |

A changing gain is itself an error in the waveform, so a gentler rule than Dugan's scores best.

## Textbook: NMF on coherence, and a mask-driven Wiener filter inside each cluster
The clustering sees the whole recording. The filter is causal. `mu` weighs noise against distortion, and the mask is a
talker's share of its reference's power among all the references, sharpened by squaring.

| mu, memory, and what else differs | gain (dB) |
|---|---|
| 1, 20 s (the plain Wiener filter) | -1.9 / 3.1 / 4.6 |
| 1, 3 s | -3.2 / 0.8 / 3.6 |
| 1, 20 s, window 1024 and not 2048 | -1.4 / 3.1 / 4.4 |
| 1, 20 s, window 4096 | -2.6 / 2.7 / 4.3 |
| 1, 20 s, mask not sharpened | -0.9 / 2.7 / 4.1 |
| 3, 20 s | -4.1 / 0.9 / 3.5 |
| **0.3, 100 s** | **0.5 / 4.0 / 4.3** |
| 0.1, 100 s | 1.6 / 3.3 / 3.0 |
| 0.3, 100 s, nearest microphones as references | -0.4 / 4.0 / 3.9 |

Tuning was worth 1 dB to it. A mask from levels puts part of the talker into the noise's statistics, so the filter
cancels its own talker unless it is told to care less about noise.

## AuxIVA (pyroomacoustics, offline)
The truth picks each talker's output, and gives it the best complex factor at every frequency, fitted on that talker's
turns. No blind method could do either.

| | gain (dB) |
|---|---|
| **8 best microphones, window 4096, 50 rounds, Laplace** | **1.6 / 3.6 / 6.0** |
| window 2048 | 2.7 / 2.5 / 5.2 |
| window 8192 | 0.3 / 2.8 / 5.2 |
| 150 rounds | 1.6 / 3.6 / 6.0 |
| time-varying Gauss | 1.3 / 3.6 / 6.1 |
| 8 nearest microphones | 1.5 / 3.6 / 6.1 |
| 16 best microphones, 16 outputs | -1.1 / 3.3 / 4.5 |

## Central: the time-varying Wiener filter, on one computer
`peers/central.py` is the method of the prototype that micmesh's filter grew out of, written afresh and with that
prototype's settings. It was run once beside the prototype's own code on the same audio. There are three meetings here
(seeds 12, 14, 15), because they vary so much.

| two microphones a talker | meetings | lively | babble |
|---|---|---|---|
| **nearest** | **11.0, 10.4, 6.7** | **13.85** | **13.37** |
| nearest, the prototype's code | 11.0, 10.6, 7.9 | 13.85 | 13.37 |
| nearest, warier of learning and with stiffer shapes | 6.9, 11.8, 11.0 | 13.81 | 13.00 |
| best by SNR | 5.4, 9.6, 5.7 | 13.80 | 13.47 |
| best by SNR, the prototype's code | 5.9, 9.5, 4.2 | 13.80 | 13.46 |
| best by SNR, three a talker (twice the CPU; 6.1 Mbps) | 5.1 (seed 12) | 15.0 | 14.1 |

The two codes agree to 0.01 dB in lively and babble. In meetings they differ by up to 1.5 dB either way: there the
method now and then learns one talker's sound as another's, and small differences decide when. A third microphone buys
about 1 dB where talkers overlap; the bench keeps two, which already take the whole 4 Mbps channel.

**A wrong guess.** The best microphone by SNR looked like the most generous gift. But it depends on who else happened to
be talking, and in a meeting it can be 1.5 m away when another is at 1 m. This method takes its reference to be the
nearest, and that talker then came out at -2 dB. So it gets the nearest; the others did as well or better with the best.
