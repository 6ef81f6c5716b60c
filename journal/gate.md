*Current.*

# One gate for captions, outputs and exports

**The problem.** Captions muted a stream by `active`, and nothing else did. In one board (seed 3052, da1716e) the streams
had 81% word errors, and 35% when muted in that way. That gate
also switched in one sample, which a recogniser does not mind and a listener does.

**The choice.** `gate.py` is the captions' rule with ramps of 5 ms, and the mix, `listen` and exports use it too. The live API
and the archive stay exact, so the promises do not change.

The mix plays a frame 300 ms after its capture, and to wait for two more frames would add 128 ms. So it judges each frame when
it is due, with those that have come by then: two if frames take 140 ms, and none if they take 250.

Means over four rooms of the real day (seeds 3050 to 3053, 006d957, `benchmarks/gate_settings.py`). By then a resting stream
was silent at its head, so there is little left for the gate to do:

| Least `active` | Frames ahead | Frames after | Word errors | Talkers' own energy muted | Of their turns' first 0.3 s |
|--:|--:|--:|--:|--:|--:|
| no gate | | | 27.8% | 0 | 0 |
| **0.4** | **2** | **4** | 26.9% | 0.14% | 0.05% |
| 0.4 | 0 | 4 | 26.9% | 0.22% | 0.06% |
| 0.4 | 2 | 0 | 27.0% | 0.17% | 0.05% |
| 0.4 | 2 | 8 | 26.7% | 0.13% | 0.04% |
| 0.2 | 2 | 4 | 27.1% | 0.13% | 0.04% |
| 0.7 | 2 | 4 | 30.1% | 13.74% | 7.00% |

Only the threshold matters, and it must stay under the 0.5 of a frame that no head judged. We expected the look-ahead to save
the onsets; without it the gate loses hardly more, so the mix loses little by not waiting. Nobody has listened for clicks:
a test bounds the step between two samples.
