*Current.* It follows [one-learned-choice.md](one-learned-choice.md). The second trial's design is `journal/spent-streams.patch` in 62e13582.

# The learned choice, and an end for a stream that is spent

The bar was fewer misses than the hand rules in fresh rooms, and no less gain. **The first trial, of 40 rooms, failed it:** 314 misses against 123.
The one room that decided it was traced and mended. **The second, of 13 rooms, met it:** 38 against 400, and 1.2 dB more. **So did [the third](#the-third-trial), of 27:** 132 against 1,101, and 0.3 ± 0.5 dB more.
It is the product. What it removes is the room that misses hundreds of times: in ordinary rooms the misses tie, and other voices leak in 3 to 5 dB more.

## The problem

The learned choice ended no stream. In a few rooms a rare talker's stream then filled with a louder voice, and the checker held it to that other person.
Every silent frame in that person's turns is then a miss, **also those from before**. Two such rooms were recorded again, and read frame by frame.

| Room | Misses | What filled the stream |
|---|--:|---|
| Keynote 952015 | 523 | For 1.5 s after the questioner's first turn, the net put the risk of silence at 40 to 70%. The presenter was 2.6 times as loud as they were. Risks of 4 to 19% then let in as much again. |
| Keynote 953005 | 561 | The presenter was 10 to 20 times as loud, and risks of 20 to 40% lasted for seconds. Later the filter at that stream's track heard the presenter. |

The gateway's fallbacks were at most 1% of either stream.

## The roofline

A stream stays its person's while no other voice outweighs theirs. So a stream that has had `n` frames of its person can cover fewer than `n / L` frames of a voice that is `L` times as loud.
A questioner with 2 s of speech, under a presenter at 10 times their level, has three frames. A false alarm lasts 10 to 100. **No price can be both safe and pure there,** and only an end escapes.

For gain, a guard that knows the truth had 11.0 dB where the hand rules had 8.1 in replays of 45 rooms at f19b7a90. That was not counted again.
For time, the nets are 2 million multiplications for six streams, which is under 0.1 ms of a core.

## Options, in replays

The replay now ends a stream 7 frames after its head asks, and opens another once the filter has heard 9 frames at the track. It leaves out what an end changes in the tracker, the filter and identity.
The rooms are the seven worst of the earlier trials, and new ones from seed 61000 with the development readers. They were tried as they were recorded, so only rows with the same number of rooms can be compared.

| Rooms | Rule | Misses; the worst room | Mean gain, dB |
|--:|---|--:|--:|
| 12 | No stream ends, as before | 1,310; 561 | 3.0 |
| 12 | A hard bound: other sound is at most half of a stream's own, and no stream ends | **1,809**; 651 | 3.0 |
| 12 | That bound, and an end once it has refused 0.3 expected misses | 371; 85 | 3.0 |
| 12 | No price of impurity, and an end once other sound is half of the own | 518; 421 | 3.0 |
| 12 | The price of impurity, and both of those ends | 231; 61 | 3.2 |
| 37 | No stream ends | 1,829; 561 | 5.7 |
| 37 | **An end once that price has added 300, which is about what an end costs** | 599; 139 | 5.6 |
| 37 | The same, at 150 | 568; 128 | 5.5 |
| 45 | The end at 300, with cheaper covering | 661; 205 | 6.3 |
| 45 | **And an end once other sound is 0.8 of the own** | 527; 111 | 6.4 |
| 46 | The same, at 0.45 | 703; 235 | 5.8 |
| 14 | Other ends, with 0%, 1% and 3% of all that was muted counted as fallbacks | 155, 195, 308 | 3.7, 3.2, 1.6 |

**Wrong guess: that a hard bound would do.** It mutes the person's own words from other tracks, and the ledger cannot see the frames that the net takes for theirs.
**Wrong guess: that more ends are safer.** Each end makes a young stream, and young streams are the ones that are lost.

Prices, each by itself, in 43 rooms. Thirteen of them have no loudspeakers.

| | Misses in those 13; the filter's own | Their gain | Their leak |
|---|--:|--:|--:|
| The earlier prices | 172; 29 | 8.1 | -21.6 |
| Twice the price of a filtered frame's risk | 167; 23 | 7.8 | -21.7 |
| Half of it | 189; 46 | 8.4 | -21.6 |
| Four times the price of a silent frame's risk | 120; 31 | 8.0 | -18.2 |
| A quarter of the price of any sound at rest | 142; 29 | 8.1 | -19.8 |

So 3 dB of leak buy off three misses in ten. The second trial's prices spend about that, and prices the two risks apart, by the chance of a turn.

**The nets are too sure.** In rooms that they had not seen, risks of silence between 0.03% and 1% came true four to nine times as often as foretold.
They were refined on 51 more rooms, for 500 slow steps. In two folds that lowered the three log losses only from 75.5, 73.6 and 134.6 to 74.5, 72.9 and 132.3. Faster steps with less noise made two of them worse.
Fourteen of the 51 (from seed 62000) are a day's rooms of all five kinds, cut to 90 s and 40 nodes, with no loudspeakers. `train guard --seeds` draws the others.

## The worst rooms, in the whole mesh

These chose the design. They were played with the end at 300 alone, and the earlier prices and weights.

| Room | Misses: hand rules; learned choice; with ends | Gain, dB | Wrong links, with ends |
|---|--:|--:|--:|
| Keynote 952015 | 543; 487; 18 | 3.8; 1.1; 5.9 | 4 |
| Keynote 953005 | 3; 557; 50 | 2.6; 1.4; 3.6 | 0 |
| Panel 952009 | 1; 83; 7 | -1.8; -4.5; -5.0 | 3 |
| Panel 953021 | 29; 168; 65 | 1.0; -2.5; -3.2 | 2 |

The first two figures of each are the earlier page's. In replays, one spent stream in six was already another's, and its ledger did not tell which.

## The first trial

`micmesh day --real --first-seed 960000 --rooms 40 --no-words`, with the readers that are kept for reported figures. Virtual time, the unchanged checker, each room once. The design, prices and weights were fixed before it.
The old side is e3442674. The new side is on cbaa55a4, whose other changes are to the lab's faults, the proxy, orders and a line of the timekeeper.

| | Hand rules | This |
|---|--:|--:|
| Misses in 132,000 frames | **123** | **314** |
| The median room; the worst | 2; 23 | 1.5; 226 |
| Without workshop 960028 | 120 | 88 |
| The filter's own | 19 | 36 |
| Gain: median; mean | 9.0; 7.8 dB | 9.1; 8.4 dB (+0.6 ± 0.2) |
| Leak: median; mean | -25.0; -25.4 dB | -22.6; -22.9 dB (+2.6 ± 0.9) |
| Ghosts; unlinked changes; wrong links | 45; 51; 31 | 52; 26; 25 |
| Speech under the wrong talker | 3.6% | 1.2% |
| Degraded; late | 1.9%; 0.08% | 2.1%; 0.06% |
| kbps | 2,586 | 2,609 |

<details><summary>The rooms. Each pair is the hand rules, then this.</summary>

| Room | Loudspeakers | Misses | Gain | Leak | Ghosts | Unlinked | Wrong links |
|---|---|--:|--:|--:|--:|--:|--:|
| 960000 keynote | presenter | 9, 2 | 10.1, 9.3 | -19, -20 | 2, 8 | 6, 2 | 0, 0 |
| 960001 panel | presenter | 0, 1 | 2.5, 4.6 | -28, -24 | 1, 1 | 6, 0 | 2, 1 |
| 960002 board | none | 4, 1 | 8.8, 8.2 | -18, -18 | 4, 3 | 0, 0 | 0, 0 |
| 960003 workshop | none | 6, 3 | 6.1, 7.0 | -26, -23 | 1, 0 | 0, 0 | 0, 0 |
| 960004 reception | none | 23, 3 | 7.9, 8.9 | -18, -23 | 2, 4 | 0, 0 | 1, 0 |
| 960005 keynote | none | 2, 0 | 3.5, 7.3 | -52, -27 | 1, 1 | 1, 0 | 0, 0 |
| 960006 panel | none | 0, 4 | 11.4, 10.0 | -19, -25 | 0, 3 | 0, 1 | 0, 1 |
| 960007 board | none | 1, 1 | 10.2, 11.5 | -18, -18 | 1, 0 | 0, 0 | 0, 1 |
| 960008 workshop | none | 2, 4 | 10.7, 9.0 | -22, -29 | 0, 2 | 0, 0 | 1, 1 |
| 960009 reception | none | 2, 4 | 11.0, 11.2 | -31, -22 | 1, 0 | 0, 0 | 0, 0 |
| 960010 keynote | presenter | 0, 1 | 2.2, 2.6 | -35, -31 | 2, 1 | 0, 0 | 0, 0 |
| 960011 panel | presenter | 2, 2 | 13.5, 10.9 | -27, -27 | 1, 1 | 2, 0 | 3, 2 |
| 960012 board | none | 9, 4 | 7.9, 9.6 | -21, -21 | 4, 2 | 0, 0 | 0, 0 |
| 960013 workshop | none | 1, 1 | 8.4, 9.5 | -30, -33 | 1, 2 | 0, 0 | 0, 0 |
| 960014 reception | none | 0, 5 | 9.3, 10.6 | -25, -27 | 2, 2 | 0, 0 | 2, 2 |
| 960015 keynote | presenter | 0, 1 | 6.1, 5.6 | -23, -23 | 0, 1 | 1, 2 | 0, 0 |
| 960016 panel | none | 4, 3 | 10.3, 9.2 | -24, -20 | 0, 0 | 0, 0 | 0, 0 |
| 960017 board | none | 7, 0 | 3.7, 5.3 | -22, -24 | 2, 2 | 0, 1 | 0, 1 |
| 960018 workshop | none | 0, 3 | 9.8, 10.2 | -31, -25 | 0, 0 | 0, 1 | 3, 1 |
| 960019 reception | none | 6, 9 | 10.0, 10.8 | -20, -18 | 2, 2 | 0, 1 | 0, 0 |
| 960020 keynote | presenter | 0, 0 | 6.1, 8.9 | -28, -18 | 0, 0 | 0, 0 | 0, 0 |
| 960021 panel | none | 1, 1 | 9.8, 11.0 | -31, -31 | 1, 0 | 0, 0 | 0, 0 |
| 960022 board | none | 9, 8 | 6.0, 4.7 | -19, -18 | 0, 0 | 0, 1 | 2, 1 |
| 960023 workshop | none | 2, 3 | 10.7, 9.6 | -27, -21 | 1, 2 | 0, 0 | 0, 0 |
| 960024 reception | none | 4, 0 | 10.6, 11.4 | -21, -18 | 1, 1 | 1, 1 | 1, 1 |
| 960025 keynote | presenter | 0, 0 | 4.8, 4.2 | -27, -26 | 1, 1 | 1, 0 | 1, 0 |
| 960026 panel | none | 4, 4 | 2.7, 2.1 | -24, -22 | 2, 2 | 1, 1 | 0, 0 |
| 960027 board | none | 0, 1 | 10.0, 10.4 | -29, -22 | 1, 1 | 0, 0 | 0, 0 |
| 960028 workshop | none | 3, 226 | 5.8, 8.3 | -24, -20 | 1, 2 | 2, 1 | 0, 0 |
| 960029 reception | none | 0, 1 | 10.8, 11.2 | -30, -25 | 0, 0 | 0, 0 | 0, 0 |
| 960030 keynote | presenter | 4, 1 | 0.5, 3.5 | -38, -23 | 1, 1 | 3, 1 | 2, 1 |
| 960031 panel | roving | 4, 5 | -3.3, -1.2 | -11, -10 | 2, 1 | 17, 8 | 6, 3 |
| 960032 board | none | 1, 1 | 10.1, 9.0 | -21, -18 | 0, 0 | 0, 1 | 0, 1 |
| 960033 workshop | none | 0, 2 | 8.7, 9.8 | -26, -21 | 1, 1 | 1, 0 | 2, 1 |
| 960034 reception | none | 0, 0 | 10.2, 11.4 | -25, -23 | 0, 0 | 0, 0 | 0, 0 |
| 960035 keynote | presenter | 9, 0 | 4.5, 9.1 | -30, -32 | 2, 2 | 4, 1 | 1, 2 |
| 960036 panel | presenter | 0, 0 | 12.2, 13.2 | -26, -26 | 0, 0 | 3, 0 | 1, 1 |
| 960037 board | none | 0, 1 | 9.0, 8.5 | -23, -19 | 2, 1 | 1, 2 | 1, 2 |
| 960038 workshop | none | 3, 3 | 8.9, 8.9 | -29, -19 | 1, 0 | 0, 0 | 1, 1 |
| 960039 reception | none | 1, 5 | 10.1, 10.7 | -19, -23 | 1, 2 | 1, 1 | 1, 1 |

</details>

**One room decides it again, and it has no loudspeakers.** In workshop 960028 a stream opened with 1.7 s of a loud talker's bare microphone. After three frames of filtered speech it followed a guess to another track, and carried a quiet talker for the rest of the run.
Its first words stayed half of its energy, so it answered for both. No head's choice put them there, and the hand rules move streams in the same way.

In the recorded rooms, 7 of the 14 streams that changed tracks with under 1 s of filtered speech went to another person, against 47 of 174 older ones.
So **a stream that has carried under half a second of its talker ends instead of moving.** With only that change the room missed 5 times. That room chose the rule, so this is no evidence for the bar.

Three more changes came after the trial. A head that has yet to hear a person takes the loudest frame for their level, since every quiet frame had made an inherited stream look spent. `separate` keeps a lone microphone's frames. And there is the kernel below.

## The second trial

The design as it then stood, against 866ca0e9, which is also what it stood on. Members send filtered signals on both sides. Nothing was tuned on these rooms, and the method is the first trial's.
Eighteen rooms of a day from seed 961000 were planned, with no receptions. Three workshops and two boards were stopped for lack of time, before either side had a result.

| | Hand rules | This |
|---|--:|--:|
| Misses in 21,500 frames | **400** | **38** |
| The median room; the three worst | 2; 176, 146, 57 | 1; 14, 10, 6 |
| Without the hand rules' three worst rooms | 21 | 22 |
| Gain: median; mean | 7.0; 6.8 dB | 7.1; 8.0 dB (+1.2 ± 0.5) |
| Leak: median; mean | -24.4; -24.4 dB | -19.4; -19.9 dB (+4.6 ± 2.4) |
| Ghosts; unlinked changes; wrong links | 12; 22; 7 | 14; 17; 6 |
| Speech under the wrong talker | 3.4% | 2.2% |
| Degraded; late | 2.1%; 0.08% | 2.3%; 0.01% |

<details><summary>The rooms. Each pair is the hand rules, then this.</summary>

| Room | Loudspeakers | Misses | Gain | Leak | Ghosts | Unlinked | Wrong links |
|---|---|--:|--:|--:|--:|--:|--:|
| 961000 keynote | presenter | 1, 1 | 9.6, 8.8 | -24, -28 | 1, 2 | 2, 2 | 0, 1 |
| 961001 panel | roving | 57, 10 | 0.7, 4.6 | -14, -14 | 4, 0 | 16, 8 | 4, 2 |
| 961002 board | none | 0, 0 | 6.9, 7.1 | -25, -21 | 0, 0 | 0, 0 | 0, 0 |
| 961003 workshop | none | 1, 2 | 11.3, 11.5 | -30, -26 | 1, 1 | 0, 0 | 0, 0 |
| 961005 keynote | presenter | 1, 1 | 7.0, 11.9 | -50, -20 | 1, 0 | 1, 1 | 2, 0 |
| 961006 panel | none | 7, 14 | 9.6, 9.5 | -18, -21 | 1, 1 | 0, 1 | 1, 0 |
| 961007 board | none | 2, 0 | 12.3, 13.7 | -19, -19 | 1, 4 | 0, 0 | 0, 1 |
| 961010 keynote | presenter | 0, 0 | 7.4, 6.2 | -25, -19 | 1, 1 | 1, 1 | 0, 0 |
| 961011 panel | none | 0, 0 | 10.1, 11.0 | -31, -28 | 1, 1 | 0, 0 | 0, 0 |
| 961015 keynote | none | 176, 6 | -1.3, 1.3 | -16, -14 | 1, 3 | 0, 4 | 0, 2 |
| 961016 panel | none | 146, 0 | 5.0, 7.1 | -27, -17 | 0, 0 | 0, 0 | 0, 0 |
| 961020 keynote | none | 6, 4 | 4.7, 6.2 | -13, -11 | 0, 1 | 1, 0 | 0, 0 |
| 961021 panel | none | 3, 0 | 5.6, 5.4 | -24, -19 | 0, 0 | 1, 0 | 0, 0 |

</details>

Three rooms decide this one, as one did the first: the difference is -28 ± 16 misses a room. Over both trials the misses are 523 against 352. The hand rules' two worst rooms have no loudspeakers, and were not traced.

## Before it landed

**A dearer leak.** Covering frames were 61% of the leak in rooms with no loudspeakers, and the gateway's fallbacks 14%. So the price of covering was tried again, in replays of 58 rooms, 35 of them with loudspeakers.
The nets that scored 49 of them had not seen them. A few rooms decide the sum of misses, so the table also counts at most 15 for each room.

| Prices | Misses; at most 15 a room | Gain with loudspeakers; without | Leak, likewise | Covering frames |
|---|--:|--:|--:|--:|
| `leak` 3, as in the second trial | 800; 344 | 4.29; 7.34 | -18.1; -20.7 | 3.1% |
| `leak` 6 | 558; 339 | 4.30; 7.36 | -19.2; -21.4 | 2.7% |
| **`leak` 10** | 516; 336 | 4.36; 7.38 | -20.4; -22.7 | 2.5% |
| `leak` 16, `sound` 0.2 | 711; 366 | 4.46; 7.38 | -20.6; -23.1 | 2.4% |
| `sound` 3 | 919; 360 | 4.29; 7.36 | -18.7; -21.7 | 2.6% |
| Half of `silent_risk` | 1,052; 392 | 4.62; 7.41 | -20.8; -23.4 | 2.3% |
| A further price, in proportion to the leak's energy | 623; 361 | 4.60; 7.38 | -20.2; -22.6 | 2.6% |
| `leak` 10, and an end for a waiting stream | 515; 335 | 4.36; 7.37 | -20.4; -22.7 | 2.4% |
| And [a level that outlasts the filter's tally](breaking-the-learned-choice.md), as shipped | 588; 338 | 4.34; 7.37 | -20.3; -22.7 | 2.4% |

The rooms with no loudspeakers missed 160 times at `leak` 3, and 175 at 10. The replay's 2 dB were not checked by themselves in the mesh.

**A waiting stream never ended.** In board 970002 a newcomer took a leaver's seat. The leaver's stream waited, and covered the newcomer for a minute, until the checker gave it to them.
The replays had always ended such streams, so they hid it. They also held only 2,000 frames of waiting, in which the nets put the risk at 1 to 8% though the person was seldom there.

| That room | Misses | Gain, dB |
|---|--:|--:|
| Hand rules | 175 | 10.5 |
| A waiting stream never ends | 35 | 3.3 |
| It ends when it is spent, like any other | 6 | 3.3 |
| **And a quarter of all its cost counts toward that** | 1 | 9.4 |

**Wrong guess: that the usual end would do.** It came after 26 s, and by then the stream was the newcomer's. That room chose the mend, so the trial counts it unmended.

**A bug of the gateway came to light** when the seeds shifted: [B12](bugs/B12-keepers-lacked-the-audio.md) has it.

## The third trial

A real day from seed 970000 against f19b7a90, by the first trial's method. The new side also has all other changes since then. Among them are links for nameless remarks, so wrong links, 0 against 25, say nothing of the guard.
The mends came while it ran, so the new side has four builds: 27c1bb44 (1), d4e8b1d0 (2), fad0cddb (3) and b866e598 (4). Only the last is the product's. Rooms 970024 and 970027 to 970029 had no pair when time ran out.

| | f19b7a90 | This |
|---|--:|--:|
| Misses in 79,500 frames | **1,101** | **132** |
| The median room; the three worst | 1; 758, 175, 109 | 1; 36, 35, 20 |
| Without the hand rules' three worst rooms | 59 | 61 |
| By cause: filter, identity, silenced | 15, 1,067, 19 | 28, 87, 17 |
| Gain: median; mean | 8.1; 7.6 dB | 8.4; 7.9 dB (+0.3 ± 0.5) |
| The worst room's gain | -0.3 dB | 2.3 dB |
| Leak: median; mean | -25.8; -27.4 dB | -22.1; -22.3 dB (+5.1 ± 1.6) |
| Ghosts; unlinked changes | 22; 65 | 32; 55 |
| Speech under the wrong talker: median; mean | 1.4%; 2.7% | 0.5%; 3.6% |
| Degraded; late | 2.3%; 0.15% | 3.0%; 0.09% |

<details><summary>The rooms. Each pair is f19b7a90, then this.</summary>

| Room | Build | Loudspeakers | Misses | Gain | Leak | Ghosts | Unlinked | Wrong talker |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| 970000 keynote | 1 | presenter | 0, 1 | 11.0, 9.1 | -36, -25 | 1, 0 | 1, 1 | 1%, 1% |
| 970001 panel | 1 | none | 0, 0 | 7.8, 7.1 | -28, -23 | 0, 0 | 1, 1 | 2%, 6% |
| 970002 board | 1 | none | 175, 35 | 10.5, 3.3 | -20, -23 | 1, 2 | 0, 1 | 0%, 0% |
| 970003 workshop | 1 | none | 1, 1 | 11.2, 11.6 | -30, -26 | 0, 0 | 0, 0 | 0%, 0% |
| 970004 reception | 1 | none | 3, 1 | 11.1, 10.5 | -42, -22 | 1, 2 | 0, 1 | 0%, 1% |
| 970005 keynote | 1 | presenter | 758, 0 | -0.3, 2.3 | -33, -21 | 0, 1 | 2, 0 | 5%, 0% |
| 970006 panel | 1 | roving | 9, 4 | 1.9, 3.8 | -19, -15 | 1, 1 | 12, 6 | 12%, 5% |
| 970007 board | 1 | none | 0, 0 | 7.6, 7.3 | -26, -24 | 0, 0 | 1, 2 | 1%, 2% |
| 970008 workshop | 1 | none | 6, 2 | 6.4, 7.6 | -31, -31 | 1, 2 | 1, 0 | 1%, 0% |
| 970009 reception | 1 | none | 1, 2 | 9.8, 9.9 | -31, -27 | 1, 1 | 0, 0 | 0%, 0% |
| 970010 keynote | 1 | presenter | 1, 1 | 1.8, 6.5 | -26, -13 | 1, 1 | 3, 3 | 6%, 6% |
| 970011 panel | 1 | roving | 0, 0 | 4.8, 5.3 | -12, -12 | 1, 2 | 8, 5 | 12%, 7% |
| 970012 board | 1 | none | 5, 7 | 8.9, 8.4 | -21, -22 | 1, 1 | 2, 0 | 2%, 0% |
| 970013 workshop | 1 | none | 0, 0 | 8.9, 10.5 | -23, -21 | 3, 1 | 2, 0 | 2%, 0% |
| 970014 reception | 1 | none | 6, 3 | 9.6, 10.7 | -28, -28 | 1, 0 | 2, 2 | 1%, 1% |
| 970015 keynote | 2 | presenter | 0, 0 | 11.3, 5.6 | -24, -15 | 3, 3 | 5, 12 | 5%, 42% |
| 970016 panel | 2 | none | 1, 0 | 9.6, 9.8 | -27, -22 | 0, 0 | 1, 0 | 0%, 0% |
| 970017 board | 3 | none | 1, 0 | 8.3, 9.0 | -19, -18 | 0, 0 | 0, 0 | 0%, 0% |
| 970018 workshop | 3 | none | 0, 1 | 9.6, 8.9 | -24, -21 | 0, 1 | 3, 0 | 1%, 0% |
| 970019 reception | 3 | none | 4, 5 | 5.2, 10.0 | -16, -18 | 0, 3 | 3, 2 | 1%, 1% |
| 970020 keynote | 3 | presenter | 1, 1 | 8.1, 8.6 | -25, -29 | 1, 0 | 3, 2 | 1%, 3% |
| 970021 panel | 4 | roving | 9, 20 | 7.0, 7.4 | -17, -22 | 0, 0 | 3, 0 | 3%, 0% |
| 970022 board | 4 | none | 109, 36 | 4.2, 9.3 | -22, -21 | 3, 4 | 0, 3 | 2%, 1% |
| 970023 workshop | 4 | none | 2, 5 | 7.4, 7.3 | -28, -22 | 0, 0 | 1, 1 | 0%, 0% |
| 970025 keynote | 4 | presenter | 0, 0 | 6.7, 9.0 | -33, -34 | 0, 2 | 5, 0 | 6%, 0% |
| 970026 panel | 4 | presenter | 9, 0 | 6.0, 8.0 | -57, -24 | 1, 0 | 6, 1 | 8%, 0% |
| 970030 keynote | 4 | presenter | 0, 7 | 10.7, 7.6 | -43, -24 | 1, 5 | 0, 12 | 0%, 21% |

</details>

The six rooms of the last build missed 68 times against 129, and their median gain was 7.8 dB against 6.9. Over all three trials, 80 rooms missed 484 times against 1,624, and gained 0.6 dB more.
**Two keynotes with a presenter got much worse:** 970015 and 970030 each had 12 unlinked changes, and lost 6 and 3 dB. They were not traced. A stream that is spent under loudspeakers is linked only by voice, which may be the cause.

### As real processes

`venue-1020` with its faults, on 32 quiet cores, three runs of each in turn. The new side is the second trial's design, with none of the changes above.

| | 62e13582 | With the learned choice |
|---|--:|--:|
| Gain, dB | 7.9, 9.0, 7.6 | 8.4, 10.1, 8.3 |
| Misses in about 51,500 frames | 96, 8, 34 | 19, **158**, 6 |
| Late; degraded, % | 1.5, 1.4, 2.2; 6.6, 6.0, 6.7 | 1.7, 1.2, 1.8; 6.4, 5.3, 7.0 |
| Leak, dB | -17.7, -18.4, -18.0 | -18.9, -20.3, -18.6 |
| Ghosts; unlinked changes; wrong links, in all three | 7; 18; 17 | 6; 25; 23 |
| Cores a room | 1.27, 1.23, 1.24 | 1.26, 1.27, 1.24 |

Every frame was saved, and nothing crashed. Only 17 of the 158 are misses when a stream is judged by all its sound; the rest were not traced. In [nine small rooms, most with faults](breaking-the-learned-choice.md#rooms-with-faults), that design missed 247 times against 810, and gained 1.8 ± 1.1 dB **less**.

## The cost

In a room of 24 nodes, judging took 2.1 ms of a head's frame and the view 0.6 ms, beside 6.9 ms for the filter. That was 9% of the whole simulation.
Nearly all of it was numpy's overhead, so the features and the nets are now a C kernel, with the numpy as its twin. On one head's recorded views, with six places, judging went from 1.16 to 0.39 ms. Each is the best of three, on a busy machine.
What is left is the choice, which stays in Python, and the view.

## What stands in the way

- **The goals were not met:** 1 miss in 600 frames and not 1,000, a median gain of 8.4 dB and not 9.8, a leak of -22 dB and not -30, and 3 rooms of 27 with no ghost, unlinked change or wrong link.
- **The nets have hardly met a waiting stream, or a small room with faults.** Record those, and train again. A waiting stream could then last.
- **A jam still loses streams.** In room 61042, with a presenter, two jams and a partition, fallbacks were 80 to 88% of two streams, which missed 851 times in the replay. The ledger does not count them.
  Counting them would end streams just when the tracker can find nobody. The gateway could go on in a linked stream where a jam begins, so that the silence before it is not held to the presenter.
- **A stream's first words are counted as its person's, unheard.** The head could measure them while the track is a candidate.
- **The leak is worse, and the promise is bought with it.** The gateway adds no bare frame after a covering frame, since that is marked and has no fragile end, but there are more covering frames.
- A covering frame is degraded, and so counts in `recovery_s` and `degraded_per_fault_max`. Neither was compared.
- Forty rooms cannot judge misses. The hand rules had no room over 23 in the first trial, and three over 50 in the second's 13.
- Not tried: a recurrent net, for lack of rooms to train it on; a stream as the sum of its person's tracks; routing the loudspeakers frame by frame; the second pass at the close; the audit's storm; a whole long meeting; large halls; word errors.
