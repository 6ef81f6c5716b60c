*Replaced by [learned-filter.md](../learned-filter.md).*

# The guard

## The problem

A non-degraded frame may never be more than 1 dB worse than the best microphone that went into it. With the guard off,
the mesh broke that in 3.3% of a meeting's frames, 0.6% of a lively room's and 0.1% of a babble's. A head cannot see the
truth, so all it can do is estimate each frame's risk, and send something safer when the risk is too high. The prototype
paid 9 dB to get no miss in 100,000 frames.

This page is how the guard came to be. Its present features, weights and prices are in [guard-price.md](guard-price.md).

## What it is

For each frame there are five options: the filter's estimate at three depths, silence, and the plain reference. Only
the last is free of risk, since it names one node and is that node.

- A small net says how much of what the filter removed should really come out of each of 12 bands.
- A jury of six more predicts each option's error, and its chance of missing by 1 dB. Misses are rare, so it also
  learns whether the margin was under 0.5, 2 and 4 dB.
- The guard takes the least `log(1 + error / recent trouble) + caution x price x risk`.

Every feature is a ratio, so level does not matter. Running it needs numpy; so does training it.

`micmesh train-guard` runs **the whole mesh** on virtual time in rooms that differ in layout, size, echo, noise, loss,
number of nodes and microphones, walks and faults, and marks every estimate against the truth. The voices were 16
LibriSpeech readers, those readers again at other speeds and spectral tilts, and eSpeak. The DCT is orthonormal, so
three numbers a band are enough to work out afterwards what any verdict would have scored.

## What moved it, and what did not

These are held-out training rooms, which are harder than the benchmarks. A talker is "wronged" by a single miss.

| The mesh that it was trained on | guard nearly off | talkers wronged, at about 7.5 dB |
|---|---|---|
| First survey; filter with no knowledge of direct paths (186 rooms) | 9.7 dB | 82 of 384 |
| Survey that turns ghosts away; filter aimed by direct paths (116 rooms) | 11.2 dB | 28 of 268 |
| Signatures survive the coordinator; a better high band (345 rooms) | 12.0 dB | 8 of 327 |
| The same, 407 rooms and longer training | 12.2 dB | 6 of 395, at 8.1 dB |

**My wrong guess** was that this was a problem of classification, to be won with better features and nets. The first
guard still missed 225 of 65,000 frames after giving up 7 dB. Listing the misses showed that they came in spells, from a
handful of talkers who had been mistaken for someone else: a duplicate stream, two shapes that had traded places, a
walker whose old stream stayed mute. No feature shows that, so the jury had learned that *every* frame was risky. Nearly
all of the progress above was made upstream, in [grouping.md](grouping.md) and [filter.md](filter.md).

Training settings changed nothing. On the first row's data, at about 6.3 dB, noise of 0.02, 0.08 and 0.2 on the
features wronged 57, 54 and 52 talkers, and three ways of counting a spell once wronged 53 to 63.

The rule that turns risks into a choice did matter. On the second row's mesh, in 128 rooms, all at 7.5 dB:

| Cost of an option's error | misses in calm rooms (187,000 frames) | misses in rooms with faults or walks (232,000) |
|---|---|---|
| Linear, which is what the mean error asks for (c0660e7) | 7 | 399 |
| Capped at the talker's mean level | 4 | 375 |
| Square root | 4 | 312 |
| Logarithm | 3 | 282 |
| Linear, over recent trouble | 7 | 232 |
| **Logarithm, over recent trouble** | **3** | **233** |
| Linear, ten times as cautious for a young talker | 6 | 349 |

A linear cost lets a loud frame buy a risk of one in a hundred. But gain is a ratio: where errors are large already,
one more hardly counts, and those are just the moments when the model is least to be believed.

## Silence against leak

Muting a frame in which the talker has just begun is a miss too, and the only cure is to pass the microphone, other
voices and all. In 230,000 calm frames:

| Price of a wrong silence | wrong silences | leak in meetings |
|---|---|---|
| 500 | 8 | -27 dB |
| 1,200 | 5 | -23 dB |
| 3,000 | 3 | -20 dB |
| 8,000 | 1 | -17 dB |

I guessed that wrong silences were quiet onsets, which could be passed without leaking much. Pricing quiet frames higher
made it worse (12 wrong silences at -27 dB): they are loud frames, given to a neighbour.

One price of 2,000 was the choice until word errors were measured: in fresh meetings, 42% against the best microphone's
34%, and 18% with the guard off. Every leaked word is a wrong word in the captions. But 91% of the leak came while the
talker had been silent for over two seconds, and most wrong silences did not. With the final weights, on the same frames
(some of which those weights were trained on):

| Price in a turn / at rest | wrong silences | leak in meetings |
|---|---|---|
| 2,000 / 2,000 | 1 | -21 dB |
| 500 / 500 | 7 | -28 dB |
| 2,000 / 300 | 4 | -29 dB |
| 2,000 / 300 only while a stranger speaks | 2 | -22 dB |

The prices became 3,000 and 500. That knowingly gave up about one more frame in 100,000 of the promise, for captions
that beat the microphone; `--caution 4` buys it back.

## Misses that were not the filter's

The outside audit found that every miss in its calm rooms was a *plain* frame, the option with no risk.

- A stream's first and last frames begin or end in mid-word, and any band filter rings at the cut. They now go out
  degraded.
- The filter drops the lowest bins and a plain frame kept them, so each change between the two was a step, which is in
  every band. Plain and degraded frames now lose their rumble too (`dsp/rumble.py`).
- A stream is born in mid-sentence, so its quietest block so far may be loud, and the codec's step was set by that.

Changes of microphone, clocks and rounding are in [seams.md](../seams.md).

## What is left

The promise is kept statistically, not always; the README has the count. The worst case is a talker who walks off in
silence. The survey keeps their stream from being muted once it has heard them, but the first word comes before that, and
the guard may take it for a neighbour's ([walking](walking.md)).

`--caution` multiplies the price. Each factor of three costs about 1.2 dB, and 0 turns the guard off.
