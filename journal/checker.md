*Current.*

# The checker

`micmesh check` has to judge a frame to within 1 dB when that frame may be 35 dB clean, on a clock that drifts and slews
against true time, without believing anything that the nodes say. Nearly all of the difficulty is in knowing *when* a
frame is.

## Finding a frame's true time
At 35 dB, an error of a tenth of a sample is louder than the noise, and 100 ppm slips that much within one frame. But
every freedom that the checker has to fit a frame is also a way for the frame to explain its errors away.

Two runs tell the options apart. *Clean* is made up: one microphone, unchanged, 35 dB SNR, 100 ppm of drift and a slew of
500 ppm that starts and stops abruptly. Its right answer is no violations. *Mesh* is an early, unguarded version of the
whole system on virtual time: 60 nodes, 3 of 8 LibriSpeech talkers at once, 60 s.

| a frame's time is | clean: violations in 140 | worst margin | mesh: violations in 1,990 | gain_db |
|---|---|---|---|---|
| the nearest whole sample | 135 | -30.3 dB | 413 | 1.65 |
| exact at its middle, with no slope | 115 | -20.9 dB | 96 | 2.63 |
| a smooth curve for each reference | 8 | -6.9 dB | 89 | 2.64 |
| the curve, then every frame fitted singly | 0 | -0.06 dB | 89 | 2.65 |
| **the curve, then singly only where that cannot hide errors** | **0** | **-0.06 dB** | **89** | **2.64** |

The other rows are the chosen code with one step switched off or forced on, so they have no commits of their own.

- **Search** (`search.py`). Two-second pieces are correlated with the reference microphone. `captured_at` only says where
  to look first; a test makes it wrong by 300 ms.
- **Anchors** (`matching.py`). A frame of one node is matched with that node's recording, any other with its talker's
  image, by the slope of the cross-spectrum's phase. An anchor matches in nearly every bin, or agrees with two others.
- **The curve** (`timing.py`) is a smoothing spline through the anchors of each reference, as each node has its own idea
  of room time. On a made-up 60-node meeting, checked frames were a median 0.001 samples off, and at worst 0.07; with six
  talkers at once, where frames are noisy and errors matter less, at worst 0.46.
- **Singly** are fitted only frames of one node, whose fit is to the noisy recording, and frames where the clock's rate
  has just jumped. I expected fitting *every* frame to hide violations. On this run it hid none and added 0.01 dB, so
  the restriction is a precaution and not a measured gain.

Wrong guesses, each of which now has a test:
- *The curve is enough.* It rounds off a sudden slew: 8 false violations above.
- *A frame far from any anchor can borrow its neighbours' time.* In the first run of the real system, one degraded frame
  from another node, a coarsely coded fricative, was 0.8 samples from its neighbours and "did not match its recording".
- *Then let any frame that correlates by 0.9 be an anchor.* Short frames locked on a pitch period away: 6 false jumps in
  10 s. Such a frame now gets a second try by itself, and has no say in the curve.
- *A 16 ms cell that a stream fills with 255 samples has one missing.* It has a fast clock. Counting those samples as
  silence put a floor about 35 dB down, and a known 10 dB read as 9.6.
- *A node's quiet level can be read from the frames that name it.* With one such frame, another node's audio passed.

## Where the definitions needed a number
| | |
|---|---|
| The band | Fourth-order Butterworth edges, forwards and backwards, over the whole stream. A muted frame's error therefore rings into its neighbours, as it would for a listener. The image is spliced by reference before it is filtered, so a change of reference costs nothing. |
| In a turn | A frame's middle is. For gains, the middle of each 16 ms is. |
| Is that node's signal | Differs from the recording by at most 5% of its energy plus half the node's quiet level, and is not 3 dB cleaner than it. A degraded frame may not be silent. |
| Continuous | Between anchors: 1 sample, the drift, and a slew of up to 3,000 ppm and 20 ms in all. A change of reference adds the travel time between the two nodes and 2 ms. |
| `emitted_at` against `received_at` | Not after it, not before the capture, and for a late frame that is not degraded no more than 100 ms before it, unless the gateway was killed or paused. |
| A living node recorded it | Some node was not killed between that moment and the frame's emission, nor paused or within 2 s of starting at that moment. Being cut off is no excuse. |
| `first_word_s` | Up to the first full second of turns whose scale-invariant SNR is within 3 dB of the best microphone's. |
| `recovery_s` | A second with no frames at all is not a good one. |

What it cannot judge: whether a degraded frame was "the best that could be had", as only the gateway knows what it
heard; and whether a frame of several nodes left one out. A stream that matches no microphone anywhere is timed by its own
`captured_at`, but it is then a ghost and earns nothing. A stream that just stops, with no `end`, costs gain but is not
counted as a gap.

## Cost
A scene works images out on demand, at 30 ms for each second of a talker's speech and 1 ms for each further node. So a
stream's talker is shortlisted from the dry voices, which cost nothing, and rooms are worked through talker by talker in
windows of 128 s. Events are held as packed columns, and audio is never held for more than a window.

On a busy machine, the 60-node mesh run of 60 s takes 22 core-seconds and 560 MB, or 55 s with `--words`. A run of 1,230 s
(12 nodes, 2 talkers) takes 105 core-seconds and 540 MB. Nothing longer has been tried.

## Words
One recogniser (Moonshine tiny) and one way of cutting serve the streams, the best microphones and the dry voices: at
pauses of 0.6 s that are 35 dB below the loudest 20 ms, or else at the quietest point. On 829 words of clean
LibriSpeech, phrases of at most 6, 12 and 20 s gave 5.9%, 3.7% and 4.0% errors, at 0.05 to 0.06 of a core. The checker uses 12.

Captions use 6, because they read a growing phrase again every 0.7 s. The mesh run above (9 streams, 3 talkers at once)
was replayed in real time on a busy machine. For a third of its phrases, each word's moment was taken as the shortest
stretch of audio from which the recogniser gives that word, and its delay runs to the first caption that covered it.

| threads | words | median | 95% | worst | cores |
|---|---|---|---|---|---|
| 1 | 160 | 0.71 s | 1.38 s | 1.91 s | 0.87 |
| **3** | 151 | 0.65 s | 1.16 s | 1.44 s | 1.00 |

A phrase's *final* wording comes later, up to 6 s after its end: a long phrase is cut at a quiet moment that is already past.

## A hiss placed one cycle away
About one single-node frame in some thousands was blamed for not matching its microphone, always at the same moments of
a room. They were sibilants. Their correlation has peaks 2.4 samples apart, and when the true one fell between two
samples a neighbour looked higher. `Match.best_lags` now looks between samples too; no limit changed. That also cleared
two `order_jump` alarms and a plain frame that read 25 dB too bad.

Three more `labels_single_node` alarms in five rooms were false. Each was a plain frame that follows a filtered one, on a
microphone whose rumble is louder than the speech. They go if the rumble is taken out of the error before it is cut at
the frame's edge, because the cut turned sound below the judged band into a step within it. Only what is under 80 Hz is taken out.

## A stray anchor beside a silence
Now and then a run had an `order_jump` of 0.3 to 0.4 ms. The one that was traced was false. The last frame of
a phrase was found 6.4 samples early, by a search that gives weak bins an equal say; its waveform fits the image by
13.1 dB in its proper place, and by 7.6 there. A lone anchor is not believed, but this one was confirmed by the anchors
2.6 s later, across which any slew is allowed. Now an anchor that is off its neighbour's clock is dropped if its own waveform has
under half the error on that clock. No limit changed, and a frame that has really moved is still a jump.

## Identity, and where a day's time goes
`der`, `wrong_talker_share` and `intrusion_s` came from a separate script. In the checker (9902d77) they equal that script's
to its last digit in two real rooms: 16.9%, 2.9% and 28.4 s in a board, and 13.1%, 0.0% and 10.0 s in a panel. `mixed_streams`
is now read from the same table, whose quarter seconds lie on true time and not on each stream's own. That moves a stream
that is near the limit of 2 s: one of the board's seven went from 2.2 s to 1.5, and its count from 5 to 4.

We looked for a cheap way to make a day faster, and found none. Under the profiler a room takes 26 s (a keynote) to 134 s (a
reception with two microphones a node) to render, and most of that is images, spread evenly over transforms and products. A
board takes 32 s to check and 29 s for its words. The rest, about two thirds, is the nodes' own code. Keeping freed memory in the
heap saved 3 s of 26 in a check, which is 1% of a room.
