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
| **`micmesh.separate`** (650de53) | **11.36** | 8 of 8 | 14 to 18 |
| The same, with a filter and a tracker trained on wide rooms (877c6a4) | 11.23 | 8 of 8 | 20 |
| 650de53 at 48 kHz, with starts up to 2 s apart and clocks within 100 ppm | 10.57 | 8 of 8 | 17 |
| 650de53 with 64 microphones at 44.1 kHz (3 rooms) | 11.27 | 3 of 3 | 42 |
| 650de53 with 2 microphones (6 rooms) | 0.04 | 1 of 6 | 10 |

The aim was 11.5 dB, set on other rooms of this kind, in which the bare loop had 11.7. These rooms miss it.

**Each talker needs a microphone of their own** as a reference, so two microphones find two talkers at most. The one room
with two talkers gained 8.3 dB. In the others the talkers who were not found count as silence.

## What else was tried
On seeds 2100 to 2107 with the training voices, where the call gains 12.70 dB in 16 s:

| | Gain, dB | CPU, s |
|---|--:|--:|
| A second rehearsal | 12.76 | 24 |
| A reference that changes only for 5 dB, not 1.5 | 12.62 | 16 |
| The mean of two runs, half a block apart | 12.88 | 31 |

The last won 0.5 to 0.6 dB in seven rooms and lost 2.2 in one, for twice the work. None was kept. Each was a few lines
around the call, and none was committed.

## Wrong guesses
- **That alignment cost 3 dB.** Recordings that were in step, but were aligned anyway, scored 8.55 dB. The score was at fault:
  it found the delay to a quarter of a sample and cut both signals at the same place, which is an error of -20 to -26 dB. With
  the delay found exactly, alignment costs 0.1 dB. The same fault had made the old command read 9.30, so half of the
  2 dB by which a plain loop seemed to beat it was never there.
- **That `Pipeline` needs a gain control.** Input 30 times louder or quieter changes the gain by 0.01 dB.

Recordings of one length whose clocks seem to agree are still taken to be in step, because the search for
[slips](slips.md) found a false one in 1 of the 8 rooms.
