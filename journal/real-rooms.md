*Current. Commit f312ac6 has its script in `benchmarks/`.*

# Real rooms

**The problem.** Version 0.2 gained 12 dB in our rooms and 4 dB in an ordinary meeting of another simulator, where heads
turn and cups clink. Our rooms had still mouths, ideal microphones and no sound but voices and ventilation. A tracker
or a filter can only learn what the lab shows it. So the lab needed every hazard in [docs/reference/scenarios.md](../docs/reference/scenarios.md),
each about as costly to 0.2 as it was there (within 3 dB), with old scenarios unchanged to the bit.

## What each hazard costs

`benchmarks/hazards.py`, with 0.2's nodes (commit 004cfe5; for `presenter` and `roving`, with the loudspeakers of f697da7).
54 nodes, 8 talkers, 1.9 at once, 75 s on virtual time; seeds 1 to 4 in `rounds` and in `boardroom`, so eight rooms.
LibriSpeech readers that 0.2 was not trained on, and recorded noises. A cost is the mean fall of `gain_db` from the same
room without the hazard, and its standard error is 0.3 to 1.2 dB. The other simulator's figures are of two rooms each,
with a U of tables, where the plain room gave 13.1 dB.

| hazard | gain, dB | cost here (least, most) | cost there | word errors, best mic -> micmesh |
|---|---|---|---|---|
| none | 10.9 | | | 34% -> 24% |
| every turn an interjection | 12.1 | -1.2 (-3.7, 1.7) | -1.3 | 54% -> 35% |
| `mic_spread = 1` | 6.2 | 4.7 (3.0, 8.4) | 3.4 | 39% -> 38% |
| microphones cut from measured responses | 6.0 | 4.9 (3.4, 6.3) | 2 to 8 | 41% -> 39% |
| a crowd at -15 dB | 8.0 | 2.9 (0.9, 4.2) | 3.7 | 38% -> 65% |
| a lectern at 3.5 m | 9.7 | **1.2** (-2.0, 4.7) | **5.3** | 37% -> 32% |
| the same, and the presenter has 37% of the turns | 6.8 | 3.1 (-1.3, 8.0) | 5.3 | 48% -> 55% |
| a lectern, through loudspeakers | 6.3 | 4.6 (-0.6, 8.3) | 6.2 | 39% -> 60% |
| four leave, four arrive, two swap | 5.1 | 5.8 (4.7, 7.8) | 7.2 | 40% -> 65% |
| clatter, 24 a minute | -0.4 | **11.3** (9.7, 15.6) | **7.8** | 41% -> 127% |
| moved microphones, 4 a minute | 1.7 | 9.1 (7.5, 11.5) | 8.9 | 38% -> 36% |
| `restless = 1` | 1.4 | 9.5 (7.2, 11.1) | 9.9 | 38% -> 108% |
| `restless = 0.5` | 5.9 | 5.0 (3.7, 6.4) | 4.5 | 30% -> 38% |
| a roving microphone | -4.1 | 15.0 (9.9, 17.6) | 17.8 | 70% -> 129% |
| applause, 5 a minute | -5.6 | 16.4 (14.9, 18.0) | 18.3 | 63% -> 179% |
| an ordinary meeting | 0.8 | 10.1 (8.0, 15.0) | 8.9 | 35% -> 108% |

The measured room of Otala, as `responses`, gave -2.2 dB in one run of 60 s, against -1.5 there.

The other simulator's rates were not recorded, so ours are guesses. For clatter and moved microphones we took about twice
the middle of a real day's range, before measuring. For applause that rule gave 2 a minute, which costs 12.3 dB. We
raised it afterwards, by a figure that does not depend on the mesh: there, applause took 40% of the words that the best
microphone had right, and at 2 a minute ours took 13%. At 5 it takes 44%, and makes 30 ghosts against 28 to 36 streams there.

## Where the lab was too kind, or is still off

**The roving microphone cost 8.6 dB at first** (commit 004cfe5). A turn was amplified only if it began while the microphone
was free, so with overlapping turns the loudspeakers were often silent. Their level was also set against the talker's sound
at the median node, which ignores the nearest ones. Now the microphone is handed over in mid-turn, and the level is set
against the mean power. The two together gave 15.0. For the presenter the level alone changed 4.4 dB to 4.6.

**The lectern is still 4.1 dB too kind at equal shares of talk.** One talker in eight weighs little: a presenter who is lost
altogether takes only 2 to 3 dB from the mean, so 5.3 needs harm to the others too. Here 0.2 failed the presenter (a gain
below 0) in three rooms of eight. With 37% of the turns (`skew = 1`) the cost is 3.1 dB, so we think that the other
simulator's presenter talked more; we could not check. A real day's keynotes have a skew of 1.6 to 2.4. Two other guesses
did not explain it. An RT60 of 0.75 s left the cost at 1.2. A lectern that faces the middle of the tables, in place of the
foremost spot, gave 1.9, and 3.2 with the skew: no clear difference, so that one-line change was not kept.

**Clatter is 3.5 dB harsher than there**, though it takes the same share of the best microphone's words (a tenth). We left it.
Half of our events peak at 88 dB, and the other simulator's mixture is not known.

## How it is built

- **Turning and leaning** go through the [twelve directions](moving-talkers.md) that already carry sway. Their waveform was
  checked against an exact room only at 3 cm; at 25 cm the evidence is the cost above. For directivity the voice is split
  into two bands, shifted together as one complex signal, and weighted by each path's angle from the face.
- **A microphone's response** is a table of ten filters: eight azimuths, above, and diffuse. The direct sound takes the one
  for its direction at that place of the talker's route, so a walk changes the filter and a lean does not.
- **A moved node** is a second site with responses of its own. The direct path follows it exactly, and the rest is cross-faded.
- **Loudspeakers and measured rooms** are one fixed response for each microphone, added to the talker's image.
- **Short noises** are made when their stretch is mixed, from their own seed, so nothing of them is stored.
- **Slow nodes** are timed on the real processor, on virtual time too. A model of a step's cost would keep runs repeatable, but
  would have to change with every part of the node. In one room of 12 nodes, all slow, the median delay rose from 137 to 178 ms.

## What it costs to render

We aimed at 40 CPU-seconds for a real room of 120 s, and missed. Over 50 rooms of a day (seeds 1000 to 1049) the mean is 62 s,
from 22 to 159, against 29 s for the same rooms when tidy. A room takes 0.3 to 1 GB. A third of real rooms have two
microphones a node, which doubles both. The profile is flat: FFTs take a quarter to a third, and the delay lines and the
products of spectra most of the rest. A polyphase layout for the delay lines gave the same bits and only 7% on images,
so it was not kept. The next step would be a C kernel for `Emission._radiated`, which is 13 to 21% of the whole.
