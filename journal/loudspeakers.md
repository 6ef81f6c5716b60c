*Current*, but for the desk and the figures: see [holders.md](holders.md).

# Loudspeakers are one source, and a holder is a mouth behind them

**The problem.** Four loudspeakers have no one TDOA vector, so a still presenter looked like a string of newcomers and got up to
16 streams. All who hold a roving microphone have the same clearest paths, and such panels read -3 dB.

**The choice.** The tracker makes one hearing of all that is amplified, and looks for the mouth where the same signal arrives
*before* the loudspeakers'. The filter keeps one source for each holder, steered at that mouth. A mixing desk's node is its
holder's best node. [docs/internals/tracking.md](../docs/internals/tracking.md#loudspeakers) has the steps.

## In the filter: a source of their own lost

Four roving panels of 74 s (seeds 7100 to 7103, training readers), through one filter with the weights of f312ac6. The truth
gave the mouths' paths, 0.6 s late, and named the holder at once.

| The loudspeakers are | Gain, unguarded, dB | Guarded | Misses in a room |
|---|--:|--:|--:|
| **Part of each holder's source, which is steered at the mouth** | **8.6** | **4.5** | **14** |
| One source, whose estimate is added to the holder's | 2.0 | -8.9 | 383 |
| One source, which stands in for the holder's own | -5.0 | -7.4 | 276 |
| The same, steered at the holder's mouth | -0.4 | 0.7 | 97 |

The net was not trained for the last three, so this says only that they are not free. But the first needs no holder to be
named, and so does not wait 0.7 s for the tracker at each handover. That made the mouth's paths the whole problem.

## In the tracker: finding the mouth

The share of loud amplified windows in which the holder's mouth was among the detections, in two of those panels (7101, 7102).

| | Found |
|---|--:|
| The detector as it was | 15%, 52% |
| Given the true place as a hint | 19%, 46% |
| With twice as many seeds | 15%, 47% |
| With a stronger prior for the known paths | 24%, 66% |
| With such a prior, and a blind search for a precursor | 52%, 79% |

Those mouths were impure: a detection is the *strongest* path to each node, and far from the mouth that is a loudspeaker's.
Only 60 to 80% of their strength was in direct paths, so holders looked alike. Cutting paths by their delay made that 76 to 97%.
What worked better was to search again once the net has found the loudspeakers, with their beam as the reference and the known
mouths as matched filters, and to keep nothing but the precursor. In the whole mesh, with the filter of f312ac6:

| Panels 7101, 7102, 7103 | Gain, dB | Misses | `der` |
|---|--:|--:|--:|
| The former tracker, with heads steered at its mouths (093eed6) | -4.1, -4.5, -6.0 | 673 | 39% |
| New nets, and paths cut by their delay | -4.0, -5.6, -1.1 | 330 | 34% |
| **New nets, and the second search** | **-1.3, -3.4, 1.3** | **214** | **28%** |

## Where it stands

The whole mesh, eight fresh rooms of each kind (seeds 7600 to 7627) with the readers that nothing is trained on; means. This is the
tracker just before 3347f4c, with the filter of f312ac6. The rigs are in e13c97f.

| | Gain, dB | `wer` | Best microphone | Amplified turns in one stream | Misses in a room |
|---|--:|--:|--:|--:|--:|
| A presenter | 5.3 | | | 92% | 7 |
| A roving microphone | 0.8 | 73% | 54% | 68% | 94 |
| The same, with a desk feed | -2.4 | 62% | 41% | 60% | 105 |

The presenters' rooms were run again in pairs, 3347f4c against its parent. **Their gain changed by -1.9 ± 1.6 dB**, and their
misses fell from 795 to 81. Two rooms lost 8 dB each, and were not traced.

- **The desk does not yet pay in a roving panel.** It is recognised in every room, and in no room without one. But it changes group
  0.7 s after the microphone changes hands. Meanwhile the former holder's passthrough is the next person's dry voice.
- Nine frames in ten are passthroughs in these rooms. Unguarded and without identity, four replayed panels gain 2.5 to 8.9 dB.
- A roving panel still has about three spare tracks, and 7% of its hearings go to a neighbour's track.

## Wrong guesses

- **That a learned fingerprint of the loudspeakers would be a better reference than their TDOA vector.** With true mouths as the
  matched filters it named the holder in 71 to 89% of windows, against 86 to 97%.
- **That one amplified window is proof of loudspeakers.** The second search then found pitch periods in a hall without any, and
  the heads forgot a still talker. It now waits for three.
- **That a faint mouth may join a silent track at even odds**, as other new tracks do. A presenter took a neighbour's stream so.
  Asking long odds of *every* amplified hearing was worse: 13 spare tracks in a room, against 2.
