*Current.* The net that was trained here was not kept.

# Training the speaker net on filtered and coded sound

**The problem.** [W70](bugs/W70-alike-voices-became-one-person.md), [F4](bugs/F4-one-voice-becomes-two-people.md), [H2](bugs/H2-A12-a-link-was-never-told.md) and [L1](bugs/L1-neighbours-lose-their-streams.md) all end at a voice that is not known surely enough.
Only CAM++'s last layer had been fitted to sound as streams carry it.

**What was tried.** Every layer was trained, starting from the shipped weights (`lab/training/speaker/adapting.py`, in 0255f63a). A few hundred readers are too few to learn voices from, so the shipped net was the teacher.
From 0.4 s or 1 s of degraded sound, the student had to give the teacher's mean embedding of that voice's clean speech, and to name it among all. Degrading adds echoes, other talkers, noise, a Wiener mask and, in a third of cases, the codec's quantiser.

The voices were the readers of `voices/` that are not held out: up to 22 s each, 2.2 hours in all, coded again with Opus, and played at three speeds. The recipe was
`Recipe(steps=900, batch=48, rate=1e-3, whole_voice=1, speeds=(0.88, 1, 1.13), frames=(6, 6, 16))`. **That is a small run:** 43,000 examples, in 21 minutes on one core. No GPU could be had for the 270,000 that were planned.

**Trials.** Segments that real filters gave, in 8 rooms of each kind, against 4 s of a talker's other turns. Equal error rates, shipped and then trained:

| Rooms | A turn's first 0.4 s | Later segments |
|---|--:|--:|
| Halls, readers of `speech/` | 11.4%, 11.0% | 1.4%, 1.7% |
| Halls, held-out readers | 9.1%, 8.3% | 1.2%, 1.7% |
| Ordinary rooms, held-out readers | 10.5%, 8.2% | 1.9%, 1.7% |

**Replays** of those 24 rooms, with the first form of [shared-places.md](shared-places.md). A new net needs its scores calibrated, which was done on the 16 rooms with held-out readers. That is few, so the shipped net was given the same.

| | Misses | Wrong talker | Ghosts | Changes of stream | Unlinked | SNR, dB |
|---|--:|--:|--:|--:|--:|--:|
| Shipped | 343 | 1.7% | 3 | 4 | 1 | 18.4 |
| Shipped, calibrated on these rooms | 1,071 | 2.2% | 7 | 10 | 3 | 18.2 |
| Trained, calibrated on these rooms | 315 | 3.3% | 9 | 10 | 6 | 18.0 |

**The choice.** The shipped net stays. The trained one is a little better on short segments and no better on whole ones, and in replays it puts twice as much speech under the wrong talker.

**What this does not show.** A longer run may do better, most likely on first segments. The calibration moved the replays as much as the net did, so a next attempt needs the 150 rooms that the shipped one had.
The last layer was not whitened again, and bare coded microphones, which H2 needs, were not scored.
