*Current.*

# A library call

**The problem.** `micmesh separate` played its files to a whole simulated mesh, radio and all. It needed the lab, could not
be called with an array, and was slower than real time. Now `offline/stages.py` runs the tracker, the grouping, one filter,
the guard and identity by voice in a plain loop. `micmesh.separate`, `micmesh.Pipeline` and the command all use that.

**The rooms** are those of `benchmarks/separate.py`: 40 s, 8 to 16 microphones, 2 to 4 talkers, restless in half. Gain is over
the best microphone of each second, and is not the checker's figure. Seeds 2000 to 2007, LibriSpeech, one run each, on a busy machine:

| | Gain, dB | Rooms with the right count of talkers | CPU, s a room |
|---|--:|--:|--:|
| The command that simulated a radio (da1716e) | 10.65 | 8 of 8 | not measured here |
| A bare loop with no guard or identity, in two passes | 11.32 | 8 of 8 | 13 |
| `micmesh.separate` (650de53) | 11.36 | 8 of 8 | 14 to 18 |
| The same, with a filter and a tracker trained on wide rooms (877c6a4) | 11.23 | 8 of 8 | 20 |
| **With a second filter, half a block later** | **11.64** | 8 of 8 | 28 |
| 650de53 at 48 kHz, with starts up to 2 s apart and clocks within 100 ppm | 10.57 | 8 of 8 | 17 |
| 650de53 with 64 microphones at 44.1 kHz (3 rooms) | 11.27 | 3 of 3 | 42 |
| 650de53 with 2 microphones (6 rooms) | 0.04 | 1 of 6 | 10 |

The aim was 11.5 dB, set on other rooms of this kind, in which the bare loop had 11.7.

**Each talker needs a microphone of their own** as a reference, so two microphones find two talkers at most. The one room
with two talkers gained 8.3 dB. In the others the talkers who were not found count as silence.

## What else was tried
On seeds 2100 to 2107 with the training voices, where the call gains 12.70 dB in 16 s:

| | Gain, dB | CPU, s |
|---|--:|--:|
| A second rehearsal | 12.76 | 24 |
| A reference that changes only for 5 dB, not 1.5 | 12.62 | 16 |
| The mean of two runs, half a block apart | 12.88 | 31 |

The last won 0.5 to 0.6 dB in seven rooms and lost 2.2 in one, for twice the work: two whole runs can choose different
references, and then their mean is a comb filter. None of these was committed.

**The choice** keeps that gain without the loss. One tracker chooses the references, and two filters, half a block apart, use them.
On the same rooms at 424c0d6:

| | Gain, dB | CPU, s |
|---|--:|--:|
| One filter | 12.48 | 22 |
| Two, which both rehearse | 13.01 | 37 |
| **Two, the second a copy of the first after the rehearsal** | **13.01** | 28 |

It wins 0.4 to 0.7 dB in each of the eight rooms. `Pipeline` has one filter, since a second would add 32 ms to its delay.

## Wrong guesses
- **That alignment cost 3 dB.** Recordings that were in step, but were aligned anyway, scored 8.55 dB. The score was at fault:
  it found the delay to a quarter of a sample and cut both signals at the same place, which is an error of -20 to -26 dB. With
  the delay found exactly, alignment costs 0.1 dB. The same fault had made the old command read 9.30, so half of the
  2 dB by which a plain loop seemed to beat it was never there.
- **That `Pipeline` needs a gain control.** Input 30 times louder or quieter changes the gain by 0.01 dB.

## In step, or not?
Recordings of one length whose clocks seem to agree are taken to be in step, because the search for [slips](slips.md) found a
false one in 1 of the 8 rooms. The limits were first set on the voices that are kept for reports. They were set again on
20 rooms of the training voices (`benchmarks/in_step.py`, seeds 2100 to 2119):

| What the alignment finds | In step | Not in step | The limit |
|---|---|---|---|
| The spread of the starts | 2.7 to 17.5 ms | 32 to 53 ms, for starts within 50 ms | 25 ms (was 20) |
| The spread of the drifts, over 39 s | 0.3 to 3.2 samples in 16 rooms, and 6.3 to 9.3 in four | 4.1 to 14.5, for clocks within 5 ppm | 3.5 (was 4) |

So a fifth of recordings that are in step get aligned anyway, which is the cheaper mistake.
