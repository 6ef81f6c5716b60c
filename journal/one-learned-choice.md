*Current, with the ends and prices of [spent-streams.md](spent-streams.md).* The two patches that this page tried are in 62e13582, under `journal/`, and apply to e3442674.

# One learned choice for each frame

## The problem

Four rounds of hand rules had not kept the 1 dB promise. The last ([unsure-streams.md](replaced/unsure-streams.md)) ended a stream
that could be neither silent nor open. On a day of 100 rooms that took misses from 1 frame in 131 to 1 in 327, but gain fell
from 9.3 to 8.8 dB, and the rooms with a ghost or an unlinked change rose from 30 to 82. Each rule had been tuned on a dozen rooms.

A prototype ended no stream, and let 260 boosted trees foretell each frame's risks. In 21 fresh rooms it gained 1.6 dB, and
misses rose from 73 to 203. It had been trained on 45 rooms.

## What was built

**It was at first kept out of the product,** since it was not shown to miss less. The patch has all of it, with its weights, its training and a page that describes it.
A second goes on top, with the prices of the second trial; two of the first's tests fail with it.
In the patch, doubts, rests, the purity rules, their 17 prices, `Unsure` and `--rests` are gone. One rule of identity stays, which the prototype had dropped: a stream that began under another's
amplified voice is linked to a later one only by voice. The rest of that rule, for every stream under loudspeakers, went.

## In the whole mesh

29 fresh rooms of a real day, weighted to keynotes, panels and boards (seeds 952000 to 952028), with the readers that are kept
for reported figures. Virtual time, the unchanged checker, each room once. The new side is f19b7a90 with only this change.
The weights and prices were fixed before it was played. The bar was fewer misses in all, and no less gain.

| | f19b7a90 | One learned choice | The goal |
|---|--:|--:|--:|
| Misses in 54,500 frames | 764 | 724 | 55 |
| The median room; the three worst | 3; 543, 124, 13 | 4; 487, 83, 23 | |
| Without each side's two worst rooms | **97** | **154** | |
| By cause: filter, identity, silenced | 9, 743, 12 | 34, 664, 26 | |
| Gain: median; mean | 7.3; 5.8 dB | 8.3; 7.4 dB (+1.5 ± 0.5) | 9.8 |
| The 13 with loudspeakers, median | 3.5 dB | 5.6 dB | 8 |
| The worst room's gain | -3.4 dB | -4.5 dB | 2 |
| Leak: median; mean | -23.6; -25.9 dB | -22.7; -23.4 dB (+2.5 ± 1.6) | -30 |
| Ghosts; named ones | 63; 20 | 54; 16 | |
| Unlinked changes; between named streams | 99; 49 | 52; 10 | |
| Wrong links | 8 | 0 | |
| Clean rooms; with nameless streams not counted | 1; 11 | 0; 19 | 20 |
| Speech under the wrong talker | 5.9% | 3.2% | 1% |
| Degraded: mean; the worst room | 2.3%; 7.1% | 2.9%; 7.3% | 3% |
| Late | 0.10% | 0.09% | |
| Switches in a minute; kbps | 97; 2,436 | 115; 2,473 | |

**It met the bar, but misses are a tie: -1.4 ± 5.1 a room.** 17 rooms missed more and 11 missed less. One room decides the sum.
The gain, the links and the names are better beyond doubt. The leak is not better, and may be worse. No other promise was broken.

<details><summary>The rooms. Each pair is f19b7a90, then this.</summary>

| Room | Loudspeakers | Misses | Gain | Leak | Ghosts | Unlinked | Degraded |
|---|---|--:|--:|--:|--:|--:|--:|
| 952000 keynote | presenter | 8, 7 | -1.4, 5.0 | -23, -22 | 5, 1 | 7, 4 | 7.1%, 4.8% |
| 952001 panel | none | 8, 8 | 2.1, 2.3 | -18, -21 | 1, 2 | 0, 1 | 2.2%, 2.8% |
| 952002 board | none | 2, 20 | 4.6, 7.3 | -21, -24 | 3, 1 | 2, 0 | 1.3%, 3.2% |
| 952003 panel | none | 8, 3 | 3.4, 6.0 | -28, -29 | 1, 2 | 3, 0 | 0.9%, 1.3% |
| 952004 board | none | 0, 4 | 11.2, 11.1 | -24, -23 | 1, 1 | 0, 0 | 1.2%, 1.5% |
| 952005 keynote | presenter | 0, 1 | 7.7, 8.3 | -44, -27 | 0, 0 | 2, 1 | 2.2%, 1.4% |
| 952006 panel | none | 0, 2 | 7.9, 8.5 | -24, -18 | 1, 0 | 0, 1 | 1.4%, 1.9% |
| 952007 board | none | 10, 4 | 7.6, 9.2 | -23, -21 | 4, 2 | 1, 1 | 1.8%, 2.2% |
| 952008 workshop | none | 4, 1 | 9.7, 10.4 | -21, -20 | 5, 3 | 1, 0 | 2.9%, 2.9% |
| 952009 panel | roving | 1, 83 | -1.8, -4.5 | -16, -13 | 2, 4 | 11, 6 | 2.5%, 6.5% |
| 952010 keynote | presenter | 1, 0 | -3.4, 5.6 | -22, -22 | 0, 2 | 6, 2 | 1.6%, 2.4% |
| 952011 panel | roving | 5, 4 | 4.7, 5.5 | -21, -19 | 1, 0 | 7, 6 | 1.7%, 1.4% |
| 952012 board | none | 2, 5 | 11.2, 11.6 | -29, -28 | 2, 2 | 0, 0 | 0.7%, 1.0% |
| 952013 panel | presenter | 3, 8 | 8.9, 11.6 | -17, -23 | 4, 4 | 7, 2 | 5.1%, 5.2% |
| 952014 board | none | 0, 3 | 13.7, 13.4 | -25, -38 | 1, 1 | 0, 1 | 2.3%, 3.0% |
| 952015 keynote | presenter | 543, 487 | 3.8, 1.1 | -36, -26 | 3, 3 | 2, 0 | 1.6%, 2.9% |
| 952016 panel | none | 1, 2 | 9.7, 10.8 | -22, -28 | 0, 0 | 0, 1 | 1.5%, 1.6% |
| 952017 board | none | 0, 5 | 7.3, 7.3 | -26, -32 | 0, 0 | 1, 1 | 2.6%, 2.4% |
| 952018 workshop | none | 6, 8 | 7.7, 9.3 | -31, -27 | 2, 4 | 0, 0 | 2.0%, 2.1% |
| 952019 panel | roving | 4, 0 | 1.5, 2.5 | -14, -16 | 6, 4 | 18, 7 | 4.3%, 4.8% |
| 952020 keynote | presenter | 2, 3 | 5.0, 6.8 | -52, -23 | 0, 6 | 4, 4 | 3.3%, 7.3% |
| 952021 panel | presenter | 4, 5 | 8.8, 10.9 | -33, -28 | 3, 2 | 1, 1 | 2.5%, 2.5% |
| 952022 board | none | 2, 0 | 9.4, 9.1 | -31, -19 | 4, 1 | 0, 1 | 2.5%, 2.5% |
| 952023 panel | roving | 124, 21 | 0.9, 5.1 | -12, -15 | 8, 6 | 12, 3 | 2.9%, 3.2% |
| 952024 board | none | 0, 2 | 6.9, 8.9 | -27, -27 | 0, 0 | 1, 1 | 1.1%, 0.9% |
| 952025 keynote | presenter | 6, 0 | 0.8, 6.3 | -45, -23 | 3, 0 | 5, 2 | 2.4%, 2.9% |
| 952026 panel | roving | 13, 23 | 3.5, 6.2 | -15, -15 | 0, 1 | 8, 5 | 2.4%, 5.6% |
| 952027 board | none | 0, 1 | 7.3, 8.3 | -18, -21 | 2, 1 | 0, 0 | 2.7%, 2.8% |
| 952028 workshop | none | 7, 14 | 10.7, 9.9 | -33, -29 | 1, 1 | 0, 1 | 0.8%, 0.8% |

</details>

The guard takes 0.7 ms of one core for a frame of eight streams, nearly all of it numpy's overhead.
Whole simulated rooms took 8% more processor time, and about 25% more with a head for each group, since every head runs the guard.

Two of those rooms were also played in three other ways. Each pair is f19b7a90, then this. No other promise was broken.

| | Misses | Gain, dB | Leak, dB | Recovery, s |
|---|--:|--:|--:|--:|
| A head for each group: a board; a keynote | 0, 1; 0, 0 | 10.8, 10.5; 1.4, 6.8 | -20, -26; -19, -41 | |
| `--danse` | 0, 0; 0, 2 | 10.5, 10.6; 0.5, 7.2 | -25, -26; -26, -35 | |
| Heads and coordinators killed and paused, and a spell of loss | 0, 1; 0, 0 | 6.4, 7.6; 1.6, 4.2 | -17, -22; -21, -23 | 7.0, 1.5; 1.2, 1.2 |

## A second trial, with stricter prices, failed

A search of 1,685 sets of prices in the replays found some that missed 16% less (403 for 481), for 0.5 dB of gain and 2 dB of leak: `risk` 2,750, `risk_exponent` 1.2, `sound` 1, `leak` 8,
`impurity` 8,000, `most_impurity` 0.5, 25 frames of backfill, and the ledger believing only half of the risk. With the same weights they were played once, in 24 more fresh rooms (seeds 953000 to 953023).

| | f19b7a90 | Stricter prices |
|---|--:|--:|
| Misses | 278 | **959** |
| The median room; the three worst | 1; 153, 35, 29 | 1; 557, 187, 168 |
| Without each side's three worst rooms | 61 | 47 |
| Gain: median; mean | 7.7; 7.3 dB | 8.2; 7.3 dB (+0.1 ± 0.3) |
| The worst room's gain | -1.5 dB | -2.5 dB |
| Leak, median | -23.9 dB | -22.8 dB |
| Ghosts; unlinked changes; wrong links | 46; 75; 1 | 48; 40; 1 |
| Speech under the wrong talker | 5.0% | 3.4% |
| Degraded; late | 2.4%; 0.06% | 3.0%; 0.09% |

**The first prices were not played in these rooms. Over both trials misses rose from 1,042 to 1,683, so the learned choice is not shown to miss less.**
All three bad rooms have loudspeakers. Most of their misses are in streams that the checker gives to nobody, or by their sound to another, and that are then silent in that other's turns.
The old rules ended such a stream, which bounded the harm. Nothing does now. The replays showed this danger, but in so few rooms that the search fitted round it.
The next step is to keep a stream its person's under loudspeakers, and not to tune prices.

<details><summary>The rooms. Each pair is f19b7a90, then this.</summary>

| Room | Loudspeakers | Misses | Gain | Leak | Ghosts | Unlinked | Degraded |
|---|---|--:|--:|--:|--:|--:|--:|
| 953000 keynote | none | 153, 8 | 6.1, 8.2 | -20, -47 | 2, 1 | 0, 0 | 3.9%, 4.0% |
| 953001 panel | none | 0, 0 | 6.7, 5.9 | -24, -22 | 0, 0 | 1, 1 | 2.1%, 2.6% |
| 953002 board | none | 1, 3 | 7.0, 7.4 | -17, -20 | 0, 1 | 0, 0 | 1.7%, 1.9% |
| 953003 panel | none | 1, 0 | 1.2, 1.5 | -25, -27 | 1, 1 | 1, 0 | 2.7%, 3.3% |
| 953004 board | none | 0, 0 | 5.2, 6.7 | -22, -21 | 1, 0 | 0, 0 | 2.1%, 2.4% |
| 953005 keynote | presenter | 3, 557 | 2.6, 1.4 | -21, -19 | 2, 2 | 5, 3 | 2.5%, 3.2% |
| 953006 panel | presenter | 13, 4 | 7.1, 9.3 | -32, -26 | 2, 2 | 4, 0 | 1.4%, 2.7% |
| 953007 board | none | 7, 13 | 9.9, 9.1 | -22, -19 | 0, 1 | 2, 1 | 1.0%, 1.2% |
| 953008 workshop | none | 1, 3 | 10.4, 10.4 | -26, -23 | 1, 0 | 1, 1 | 2.1%, 2.7% |
| 953009 panel | presenter | 6, 1 | 13.7, 14.0 | -30, -25 | 0, 2 | 1, 4 | 1.5%, 1.1% |
| 953010 keynote | none | 1, 1 | 6.6, 6.4 | -23, -22 | 1, 3 | 0, 0 | 3.6%, 5.0% |
| 953011 panel | none | 1, 0 | 6.2, 5.9 | -26, -26 | 1, 2 | 1, 1 | 1.2%, 2.4% |
| 953012 board | none | 5, 8 | 9.1, 8.5 | -24, -21 | 2, 3 | 1, 1 | 2.3%, 3.8% |
| 953013 panel | roving | 35, 187 | -1.5, -1.0 | -12, -17 | 9, 7 | 22, 7 | 8.9%, 9.1% |
| 953014 board | none | 1, 1 | 8.7, 7.9 | -32, -23 | 0, 1 | 0, 0 | 1.3%, 2.0% |
| 953015 keynote | presenter | 0, 0 | 12.4, 12.1 | -24, -23 | 4, 4 | 2, 2 | 3.2%, 3.2% |
| 953016 panel | none | 0, 0 | 11.4, 10.7 | -24, -23 | 1, 0 | 1, 2 | 1.4%, 2.2% |
| 953017 board | none | 0, 0 | 10.2, 9.1 | -25, -24 | 4, 3 | 1, 1 | 1.1%, 2.8% |
| 953018 workshop | none | 4, 2 | 8.2, 8.2 | -28, -27 | 0, 0 | 1, 1 | 1.0%, 0.9% |
| 953019 panel | roving | 15, 2 | 2.2, 6.2 | -13, -14 | 5, 3 | 18, 5 | 3.4%, 4.1% |
| 953020 keynote | none | 0, 0 | 11.9, 9.0 | -57, -19 | 1, 1 | 0, 0 | 1.4%, 1.7% |
| 953021 panel | roving | 29, 168 | 1.0, -2.5 | -19, -19 | 3, 6 | 11, 8 | 4.4%, 5.9% |
| 953022 board | none | 0, 0 | 8.8, 9.4 | -32, -30 | 2, 2 | 1, 1 | 2.3%, 3.7% |
| 953023 panel | presenter | 2, 1 | 9.2, 12.0 | -23, -25 | 4, 3 | 1, 1 | 1.1%, 1.4% |

</details>

## The rooms that it learned in

91 rooms of 90 s (seeds 60000 to 60094), with the development readers: two thirds keynotes and panels, of which over a third have a roving
microphone, and a fifth with faults. Four more were lost to a bug in the recorder. They were played with the old guard less its doubts, and
with no stream ending. Since no head ends a stream, a head's choice no longer changes what heads hear. So recording again with the new
policy would only add rooms. Every fourth room is learned from twice, the second time with spells of deafness and of old or no guesses.

A replay of one room agreed with its heads on over 98% of their frames. The replay has no coding and no splices: it gave about 1.9% of degraded
frames where the mesh, in other rooms, gave 2.9%.

## What was tried, in replays

Every room is scored by nets that have not seen it, in three folds. Losses are mean log losses times 1,000: of a miss if filtered, of a miss if
silent, and of a turn. Rows with different numbers of rooms cannot be compared.

| Rooms | Model | Losses |
|--:|---|--:|
| 24 | The filter's own outlook | 41.1, 53.5, 218 |
| 24 | One net, noise of 0.1 on its inputs, 1,500 steps | 46.0, 56.9, 127 |
| 32 | The filter's own outlook | 41.6, 56.7, 204 |
| 32 | Noise of 0.1, stopped at 400 steps | 40.0, 45.0, 107 |
| 32 | Noise of 0.5 | 39.5, 43.3, 103 |
| 32 | And a penalty on correcting the filter | 39.2, 42.5, 107 |
| 32 | Noise of 0.3, and labels drawn toward the filter's chances | 39.2, 41.1, 102 |
| 32 | 330 boosted trees, on the same features | 38.7, 41.7, 97 |
| 32 | The trees and the last net, averaged | 38.2, 39.9, 96 |
| 79 | The filter's own outlook | 50.1, 68.1, 205 |
| 79 | **One net, as in the patch** | 45.3, 42.2, 94 |
| 79 | Less noise; more noise and steps | 46.3, 43.4, 97; 45.9, 43.0, 96 |
| 79 | Those three, averaged | 45.2, 42.0, 94 |

**Wrong guess: that a net would simply learn it.** The first was worse than the outlook that it started from. A room has two or three turns at a wrong
track, each of dozens of frames, and a net learns the room instead. It overruled a risk of 40% with one of 0.2%. Heavy noise mended most of that.
Trees and nets then tied. The net was kept since it needs no new library, and takes any number of rivals.

**Two prices of a miss did not work.** With silence dearer than the filter, a resting stream sent the estimate, which is next to silence, at the same risk.

**A leak's price should not grow with its energy.** Behind loudspeakers a person's own voice is 2 to 30 times their usual energy at their own microphone,
so the frames that most need covering were the dearest. In 32 rooms a price that grows with about its square root, tuned with the rest, took misses from 171 to 154 and the leak from -26 to -34 dB.
Cheaper switches were part of that, and gave 0.7 dB. They raised the switches in a minute from 97 to 115.

**Those prices then lost a stream.** Five more rooms had one in which the presenter outweighed a questioner: 401 misses. So other sound has a second price, which grows with
the square of its ratio to the stream's own. In 37 rooms, at 62 there were 725 misses; at 1,000, 253; at 10,000, 275; at 100,000, 352.

**More caution does not buy fewer misses for long.** 79 rooms:

| Prices | Misses; the worst room | Mean gain | Leak |
|---|--:|--:|--:|
| As first played in the mesh | 481; 58 | 7.0 | -25.9 |
| `sound` 8, from 4 | 521; 67 | 7.0 | -26.4 |
| `sound` 2 | 944; 489 | 7.0 | -24.0 |
| Three times the price of a filtered frame's risk | 535; 85 | 6.4 | -25.7 |
| Three times `risk`, fifteen times `impurity` | 490; 74 | 6.4 | -22.4 |
| The fewest that any gave | 317; 33 | 6.6 | -17.5 |

Gain buys off only the filter's own misses, which are a tenth of all. The old rules spent gain by ending streams, so that a turn's start went out as backfill.
Without that, misses are traded against the leak, and more leak loses more streams.

## What is left

Of 544 misses in those 79 rooms:

| The frame | Misses |
|---|--:|
| Another track is active. Its voice is not known yet, or is taken for another's. | 287 |
| No track is active: a walker, or a new holder of a roving microphone | 99 |
| The head could not judge it, in a spell of loss | 74 |
| It is filtered, in the person's turn at their own track | 44 |
| The filter half hears them at their own track | 35 |
| The stream has become another's | 5 |

- The last kind is rare and makes the worst rooms: 487 of the 724 misses in the mesh were one stream, which the old rules lost too. There 46% of the stream's energy was frames that covered a risk.
  The price of impurity has a ceiling, and falls as a stream grows, so a risk of a few percent that lasts can still fill a stream.
- A head does not know what the gateway sent in its place. In a room with faults, fallbacks alone made 44% of a stream the presenter's.
- A degraded frame at rest counts in `recovery_s` and `degraded_per_fault_max`. They are 0.7% of all frames in the median room, and 3.5% in one room in ten.
- The status cannot tell those from the fallbacks of a stream at rest, and leaves both out of its `degraded_share`.
- **A swap of seats on a lossy radio misses more than before.** With 12 nodes and 12% of datagrams lost, four pairs of runs had 116 misses against 23, each pair more, and 2 wrong links against 1.
  In the worst, the two were filtered into each other's streams for about 3 s. It was not traced. No training room was so small, or so lossy throughout.
- On real processes with 12 nodes, the busiest node took about half as much processor time again in three pairs of four. The machine was shared, and other changes were in the same build.
- Not tried: a recurrent net, and the nets without pitch and colour, since no GPU was to be had; a stream as the sum of its person's tracks; routing the loudspeakers frame by frame; a second pass at the close; a meeting of half an hour; word errors.

## Next

1. Keep a stream its person's under loudspeakers. Streams lost to another voice are most of all misses, on both sides. Either bound what a stream lets in, whatever the risk, or end one that is lost, as the old rules do.
2. Record hundreds of rooms, with small and lossy ones among them. 91 held only a handful of lost streams, which is too few to set a price by.
3. Judge on 100 rooms. In 24 or 29, two or three rooms decide the sum.
4. Give a frame that only covers a risk a label of its own, so that the status and the tests of faults can tell it from a fallback.
5. Time a head's step alone, on a slow board.
