*Current.*

# Seams: misses of the 1 dB promise that are not the filter's

A *plain* frame is the reference's own signal, so it should be the one kind that cannot miss. But it has no margin. Any
error that is added after the guard counts in full, and 26% of the microphone's noise is all that may be added. In a loud
vowel 35 dB above the noise, that is an error of -41 dB. In the audit's rooms a third of the frames in a turn are plain.

Figures are from the audit's rooms and faults on virtual time (120 s, LibriSpeech), unless they say otherwise. Each miss
was listed with the labels of its neighbours, and with the share of its error that lay in its first and last 6 ms.

| Audit seed | State | Held to 1 dB | Missed: at a seam | by a clock | by the guard | otherwise |
|---|---|---|---|---|---|---|
| 7101 and 7102 | before | 17,312 | 12 | 1 | 1 | 1 at a stream's end |
| 7101 and 7102 | c19b07f; 7102 with 217a692 too | 17,489 | 0 | 1 | 1 | 0 |
| 7104, fresh | 8b0c606 | 5,403 | 0 | 0 | 1 | 0 |
| 7105, fresh | 3bd2cc4 | 8,543 | 0 | 1 | 0 | 2, see "What is left" |
| 7106, fresh | 7cd8295 | 4,634 | 0 | 0 | 0 | 0 |
| 7107, fresh, **real processes**, run once | 0d4497e | 10,203 | 0 | 0 | 0 | 0 |
| 7108, fresh | de7f619 | 8,300 | 1 | 0 | 0 | 0 |

Seed 7107, with 85 faults, broke no promise at all. It was run by the author of these changes. Another run of real
processes, seed 929715 at d7fa29b, had one miss, at a seam: a node that had been heard but gave no sequel was trusted, and
froze. Since de7f619 it is not trusted.

## Cuts

A checker that filters the whole stream spreads a cut to both sides of it. All twelve seams that missed were a plain
frame beside a degraded one from another node. Mutes (195 of them beside a checked plain frame) never did.

To learn which frames are at risk, every checked frame of seed 7101 was given a simulated cut to its second-best node at
its end. That spoiled 556 of 4,068 plain frames, and 15 of 5,307 filtered ones. The power of the last 8 ms over the noise
predicts it: 99% of the spoiled plain frames were above 16 dB, as half of all plain frames were, and every spoiled
filtered frame was above 26 dB. Weighting towards the band's edges was little better. The head marks such an end
*fragile* (`dsp/guard/decision.py`), by the guard's estimate of the noise.

A fragile start is easy, since the gateway knows what came before: it sends a degraded frame in its place. A fragile end
is not, since the commonest cut is a node's death. Considered and not built:

- **A cross-fade into the new microphone.** By our estimate it leaves the degraded frame only 8 to 10 dB from its own
  recording, and it puts a second node's audio in a frame that names one.
- **Half a frame from the dead node**, whose last block is already on the air. It is exact, but frames would no longer
  all have one length, which every client would have to bear for the sake of one frame in a thousand.
- **Marking every plain frame degraded.** It would turn the promise off for a third of all speech.

What was built rests on the timetable. A frame is chosen at the age of about 140 ms, and the last block of the *next*
frame leaves its node at 160. So for 25 ms more, the gateway can know that it holds the *sequel*, the same microphone's
next frame. Whatever happens then, the cut can be put after that, between degraded frames. If the sequel has not come by
210 ms though it was asked for, and other nodes are heard, the frame itself goes out degraded.

| A meeting, seed 301, 90 s | gain, dB | delay, median / 99% | late | degraded |
|---|---|---|---|---|
| No frame is fragile (two runs) | 8.1, 8.4 | 146 / 204, 212 ms | 0, 0.12% | 0.6, 0.7% |
| Wait, then choose (c19b07f) | 7.1 | 157 / 230 ms | 0.31% | 1.1% |
| **Choose, and wait only to publish** (8b0c606) | 8.4 | 154 / 210 ms | 0.06% | 0.8% |

These are single runs, and one spell of deafness moves the gain by as much as the difference. But the first form left a
frame that it gave up no time for a lost echo. **The price is 9 ms of median delay** in this meeting, where 64% of frames
were from one microphone. With three talkers at once and faults it was 0 to 3 ms, even in the first form.

With every audible frame made fragile, 120 of the explorer's schedules broke no promise, and left 56 fragile ends at
1,757 seams (20 at 1,723 by de7f619). About half were starts of filtered frames, for which the gateway had heard no signal to send instead.
Others were cut by a head's next frame while the sequel was still missing, which 3bd2cc4 mended. The rest came in long
outages, where the sequel had died with a gateway or a node.

## Clocks

**A node that has just booted** finds room time in 0.5 s, but not its rate. In 60 reboots its error was 78 ppm in the
median after 1 s, 49 after 2 s, 17 after 3 s and 7 after 4 s. Its slew plus its own doubt tracks that well, so it calls
itself *steady* below 20 ppm. Until then it bids 10 dB lower for a place in a group, and if it is a reference all the
same, its plain frames go out degraded. A first limit of 30 ppm let two frames through, 37 dB above the noise.

**The room's own rate** mattered far more, and no checker of ours could see it, because both fit a stream's rate. One
that finds each frame's time but takes its rate for 16 kHz is just as true to the definition. Room time ran at the
founder's crystal, up to 100 ppm off, which moves the ends of a frame by a twentieth of a sample.

| Seed 7102, five rooms | Rates, ppm | Misses if no rate is fitted |
|---|---|---|
| The founder's crystal | 66, 71, -34, -100, 59 | 252 of 7,996 |
| **The mean of the crystals** (f0894b4) | -8, -12, -13, 13, -1 | 2 of 8,038 |

Steering the source would make every follower track a change, each with an error of its own. So the beacons still count
at the founder's rate, and name a *pace* that all lay over that count from the same moment, five seconds after the
founding (`mesh/roomtime/pace.py`). No clock is steady before then. The gateway's clock would be truer than the mean, but
the nodes are not to depend on it. Streams now also drift five times less against the wall clock.

The longer beacon changed the draws of a fault test, which then failed, and showed an old bug: a node could lock while
the source's figure for the delay was still falling after a queue, and keep that error. It now waits. In that test's
story, 4 of 60 seeds had ended 3 ms out or more; **2 of 120 still do**.

## Rounding

Streams have 16 bits, whose rounding is a noise of -101 dBFS. Three calm rooms of 50 s had their noise at -90, -98 and
-102 dBFS. The first had no miss, and the others 331. Wider samples would cure that, but would change the API, the digest
and every reader, for input that a 16-bit converter cannot deliver. Instead, where the floor is under -92 dBFS, plain
frames go out degraded, as do filtered ones with no louder noise to remove. That left **49 misses, all in a stream's
first 3.3 s**, before its guard had heard a pause. Taking a young floor to be 12 dB lower left 40, and was dropped. The
gain went from 12.0 to 11.4 dB. In such rooms a degraded frame of a pause also fails to match its microphone by 10 dB.

A related miss was of the third promise. A block that rises by 40 dB does not fit its bytes, and its coding noise drowns
its quiet half, which belongs to another frame: two degraded frames matched their microphone by only 7 dB. Such a block
is now no fallback, and the gateway takes another node's or asks for the frame itself.

## What is left

- A frame whose end is not judged fragile can still be spoiled, as 1 in 100 of the simulated cuts were. The miss of seed
  7108 was one: 1.1 dB, in a frame only 7 dB above its noise.
- A degraded frame from the *same* microphone is coded coarsely, and its noise can ring into a plain neighbour. That was
  one miss, of 1.3 dB, in a frame 40 dB above the noise.
- A microphone that reaches full scale is clipped again after resampling. That seems to be the other miss, of 1.1 dB.
- A filter with a much longer ring than the audit's fourth-order Butterworth has not been tried.

## A young stream's floor (0.3)

The sound test missed the promise by 0.05 dB, on a passthrough, which should have no risk. Five passthroughs in a row were
0.4 to 1.05 dB under their own microphone. The stream had been born into crosstalk, and after 87 blocks its guard still put
the noise floor 15 dB above where the node, listening since it booted, had it. So the frame was coded too coarsely. We first
suspected the price of risk: a caution of 1.5 passed the test, but only by moving the worst margin to -0.95 dB.

A passthrough's step is now also bounded by the node's own floor, or by the step of the signal that the reference sent. In
that room the worst margin went from -1.05 to -0.11 dB, and airtime from 1,360 to 1,366 kbps.
