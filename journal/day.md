*Current.*

# A whole day as the benchmark

**The problem.** The standard rooms are seated crosstalk with still mouths, and read 12 dB. A venue also has keynotes,
panels, clatter and loudspeakers, and one room's gain moves by 1 to 2 dB with any change. So a figure from one or three
rooms said little about a venue, and could not judge a change.

**The choice.** `micmesh day` runs 100 drawn rooms of five kinds on virtual time, and compares two days room by room
([docs/reference/measures.md](../docs/reference/measures.md)).

**Seeds 900000 to 900999 are set aside** for reported figures. Seeds 900000 to 900099 were run for the tables below.
Two of their rooms have since been opened. The release of 0.3 played 900100 to 900199 as a real day, and not yet as a tidy one. Develop on others; `--first-seed 1000` is the custom.

## The mesh of 0.2

```sh
micmesh day --first-seed 900000 --speech SPEECH --noises NOISES --out days/tidy
micmesh day --first-seed 900000 --speech SPEECH --noises NOISES --out days/real --real
```

The code is fa2573c, whose nodes and gateway behave as in 0.2. For the real day, `lab/rooms`, `lab/scene` and
`lab/scenario.py` were those of f697da7, which mended the loudspeakers. The voices were never trained on. Each row is 20
rooms. Figures are medians, except that ghosts and mixed streams are means and misses are totals.

| Tidy day | gain, dB | least | word errors | best mic | first 5 s | leak, dB | one mic | ghosts | mixed | misses of 1 dB |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| keynote | 3.3 | -7.4 | 92% | 23% | 53% | -18 | 79% | 1.1 | 3.7 | 1,890 of 35,429 |
| panel | 7.1 | 2.8 | 29% | 19% | 48% | -27 | 53% | 0.3 | 2.8 | 40 of 33,733 |
| board | 9.1 | 6.0 | 26% | 30% | 45% | -24 | 48% | 0.2 | 1.9 | 13 of 35,711 |
| workshop | 9.2 | 6.6 | 37% | 41% | 56% | -27 | 29% | 0.6 | 3.2 | 197 of 76,869 |
| reception | 11.4 | 7.8 | 30% | 67% | 76% | -30 | 15% | 0.4 | 1.5 | 111 of 162,809 |
| all | 8.7 | -7.4 | 33% | 29% | 52% | -25 | 42% | 0.5 | 2.6 | 2,251 of 344,551 |

| Real day | gain, dB | least | word errors | best mic | first 5 s | leak, dB | one mic | ghosts | mixed | misses of 1 dB |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| keynote | -3.3 | -15.7 | 303% | 38% | 81% | -10 | 97% | 13.5 | 6.7 | 9,574 of 73,267 |
| panel | -10.3 | -16.4 | 283% | 39% | 94% | -8 | 98% | 17.0 | 13.3 | 4,656 of 35,623 |
| board | -4.2 | -11.2 | 177% | 34% | 75% | -9 | 84% | 14.5 | 12.9 | 679 of 27,855 |
| workshop | -1.3 | -3.8 | 84% | 42% | 72% | -13 | 69% | 12.3 | 9.5 | 2,279 of 70,420 |
| reception | 3.0 | -1.4 | 64% | 66% | 82% | -15 | 52% | 7.3 | 6.3 | 1,165 of 163,257 |
| all | -1.7 | -16.4 | 148% | 41% | 79% | -12 | 82% | 12.9 | 9.7 | 18,353 of 370,422 |

| Rooms, of 100 | tidy | real |
|---|---:|---:|
| with a ghost or a changed stream | 41 | 100 |
| with those or a mixed stream | 82 | 100 |
| with every talker found | 96 | 33 |
| that broke the 1 dB promise | 39 | 92 |

Word errors pass 100% because every ghost's words are insertions. On the real day the mesh of 0.2 is worse than one well
chosen microphone. In the two rooms that we studied (other seeds; see [stricter-checker.md](stricter-checker.md)), a few
very loud frames held much of each stream's energy. The talker then explains under a third of it, so the stream belongs to
nobody and the talker scores as silence.

Other breaches were rare: one `order_jump` on the tidy day; on the real day, 22 `order_late` and 22 `order_unmarked` in one
room, 3 `labels_single_node`, 2 `order_degraded` and 1 `order_jump`. Their rooms are set aside, so we do not know whether
the mesh or the checker's timing is at fault. The 100 rooms of seeds 1000 to 1049, tidy and real, had none.

## The present mesh

The [README](../README.md) has the release's real day, and the tidy day at ec3dfbd. Both days below are of seeds 5100 to 5199. **Those are other rooms than the next section's, so nothing here is paired with it.**

| | 363e9c2, real | ec3dfbd, real | ec3dfbd, tidy |
|---|--:|--:|--:|
| Gain, dB; word errors; in captions (medians) | 8.6; 30%; 21% | 9.2; 28%; 19% | 11.5; 18%; 13% |
| Misses of 1 dB | 1 in 252 | 1 in 730 | 1 in 1,120 |
| Of those, by identity; muted; by the filter | 1,165; 138; 64 | 272; 163; 42 | 220; 87; 9 |
| `der`; `wrong_talker_share`; `intrusion_s` (means) | 10.3%; 3.1%; 15.0 | 8.5%; 1.1%; 8.0 | 7.4%; 1.1%; 7.1 |
| Rooms below 0 dB; with a ghost or an unlinked change; with every talker found | 9; 28; 81 | 2; 18; 97 | 2; 16; 98 |
| `wrong_same_talker`; leak, dB; word errors in the first 5 s | 7; -27; 44% | 4; -26; 40% | 0; -29; 23% |
| `degraded_share` (mean); switches a minute; `solo_gain_db` | ; 90; 4.1 | 0.98%; 95; 4.9 | 0.55%; 63; 1.8 |
| Rooms whose air peaks over 3,800 kbps | | 8 | 13 |

Keynotes and boards have 1.2 to 1.5% of degraded frames. Real room 5113 and one run of `everyone-moves` each had an `order_degraded`, and one `seminar` a `labels_single_node`. None was traced.

| Paired with the real day | Gain, dB | Word errors (median) | Leak, dB | Misses | Wrong talker |
|---|--:|--:|--:|--:|--:|
| 60 keynotes, panels and boards: open rests; silent | silent -0.5 ± 0.3 | 37%; 32% | -24; -32 | 323; 849 | |
| 16 panels and boards: as drawn; with `equal_voices` | equal -0.2 ± 0.4 | | | 127; 413 | 1.8%; 2.6% |

`everyone-moves` at seeds 5200 to 5207 gains 9.8 dB in the mean. Two rooms gained 5.7 and 7.3, with 1 and 5 unlinked changes; the others had none.

**As real processes, the last changes seem to have cost about 1 dB.** At 05c6783 ([lost-gain.md](lost-gain.md)) three runs each of babble, restless lively and seminar averaged
13.7, 8.1 and 8.7 dB, and at 8da0760 they average 12.2, 7.3 and 6.8, with over 100 misses in two restless runs. Between them came the new identity, the larger speaker net
and the holders' tracker. The machines were not the same, and the two were not run in turn.

## The mesh of 363e9c2

The README at 424c0d6 has both days at 363e9c2, by kind. The old side is 9902d77 with `--rests open`: f312ac6's sound, with the present figures.
Seeds 5000 to 5099 were run once on each. Seeds 900100 to 900199 have not been run.

| A real day | Old | 363e9c2 | Change in a room |
|---|--:|--:|--:|
| Gain, dB (median) | 7.0 | 8.6 | +0.6 ± 0.3 |
| In keynotes | 6.3 | **4.6** | -1.5 ± 1.0 |
| Word errors (median; the best microphone has 42%) | 38% | 30% | -17 ± 5 points |
| In captions | 30% | 21% | -10 ± 1 |
| In a talker's first 5 s | 37% | **44%** | +6.5 ± 1.1 |
| Misses of 1 dB | 783 | **1,367** | +5.8 ± 4.1 |
| Of those, by identity; muted; by the filter | 653; 66; 64 | 1,165; 138; 64 | |
| `der`; `wrong_talker_share`; `intrusion_s` | 15.5%; 2.4%; 22.5 | 10.3%; **3.1%**; 15.0 | |
| Rooms below 0 dB; with a ghost or an unlinked change; with every talker found | 8; 34; 85 | 9; 28; 81 | |
| Late frames; delay at 99%, ms | 0.13%; 213 | 0.01%; 197 | |

Six rooms hold 829 of the misses: boards 5052 and 5037, panels 5041 and 5061, and workshops 5068 and 5033. No other promise was broken.

| 48 of those rooms, with no reception | Gain, dB | Word errors | `gated_wer` | Leak, dB | Ghosts | Misses |
|---|--:|--:|--:|--:|--:|--:|
| Old | 6.1 | 43% | 30% | -20 | 44 | 586 |
| Open rests, the default | 8.1 | 34% | 27% | -26 | 29 | 922 |
| `--rests silent` | 8.2 | 26% | 26% | -36 | 15 | 1,640 |

Silence gains 0.8 ± 0.4 dB in a room, and its 12 keynotes have no ghost. So the keynotes' loss is probably a rare talker's open stream, filled with the
presenter's voice until the checker gives it to nobody. That has not been traced, and no threshold between the two has been run.

`seminar.toml`, as real processes on 8 cores, gained only 1.1 dB in one run, with 1.6% of frames late. That has not been traced either.

## The mesh of 6249fa9

The README at f312ac6 has both days at 6249fa9, by kind. The same seeds were run three times, and all are here.

| Commit, caution | Real day: gain, dB | word errors (best mic 41%) | misses | Tidy day: gain, dB | word errors (29%) | misses |
|---|---:|---:|---:|---:|---:|---:|
| 6924701, 1 | 6.0 | 50% | 1,596 | 10.8 | 21% | 1,186 |
| 5daab44, 0.4 | 7.1 | 44% | 1,857 | 11.5 | 20% | 1,562 |
| **6249fa9, 1** | **5.6** | 50% | 1,565 | **10.6** | 22% | 1,159 |

Room by room, 6249fa9 gains 8.4 ± 0.5 dB more than 0.2 on the real day, in 98 rooms of 100, and 1.5 ± 0.3 dB more on the tidy
day, in 85. It gains 0.2 ± 0.2 dB less than 6924701 on the real day, which may be chance; but the worst talker lost 1.3 ± 0.5 dB,
and f9d2fdc, which waits longer before it ends a stream, is the suspect. Filtered frames are 195,283 of the real day's 337,285
checked ones, and 266,340 of the tidy day's 339,407. Ten real rooms and four tidy ones are below 0 dB.

**The default caution stays at 1.** 0.4 is worth 0.9 ± 0.2 dB on the real day, and the totals of misses hardly show its cost,
since mistakes of identity make most of them. But `blackout` and `blackout-one-dead` then miss the promise, 6 times and once,
and at 1 they keep it. As real processes, `meeting` and `lively` read 13.9 and 12.4 dB at 6924701, 13.7 and 10.7 in the second
run, and 11.2 and 10.1 at 6249fa9. One run each cannot say whether that is a loss.

**A breach that the days found.** At 6924701 a node was in two groups in two real keynotes, and in `afternoon`. When the gateway
called a borrowed stream a duplicate, the coordinator gave its nodes to the other stream, and the lender kept them too. The
two groups now swap (d09cb9e). Seed 900070 showed the breach again without the mend, and not with it; 900075 did not repeat it.
At 6249fa9 the real day also had one each of `order_degraded`, `order_jump` and `labels_single_node`, and the tidy day one
`order_degraded`. They have not been traced.

## What a day costs

These figures are for the mesh of 0.2. At 363e9c2, a real day takes about 22 minutes on 96 cores.

| CPU seconds a room, with words | render | run | check | 100 rooms took |
|---|---:|---:|---:|---|
| tidy | 31 | 117 | 55 | 11 to 13 minutes on 32 cores |
| real | 57 | 187 | 87 | 9 to 11 minutes on 64 cores; its CPU time is 17 minutes of 32 |

These were virtual machines of 8 cores, each with an equal share of the rooms; the range is over machines. A real room
needs up to 3 GB of memory, so `--jobs` defaults to what fits.

We expected the simulator and the checker to be worth tuning, and sampled both with py-spy. In a run, the nodes take 84%
and the gateway 4%, which leaves the simulator about a tenth. In the check of a real room, the recogniser takes 43% and the
talkers' images 28%. So neither was tuned. The costliest rooms start first, so that a day does not end on one core.

Each room has a process and a result file of its own. A room that runs out of memory then takes no other with it, and
resuming and joining need no bookkeeping. Rendered rooms are deleted by default: a real day would keep 30 to 100 GB.

## The figures of 0.3

| A real day | **gain**, dB | worst room | word errors: best microphone → stream | muted between turns | in captions | frames over 1 dB worse |
|---|--:|--:|--:|--:|--:|--:|
| keynote | **6.7** | -3.8 | 37% → 49% | 44% | 25% | 38 of 30,875 |
| panel | **7.1** | 4.3 | 35% → 34% | 28% | 23% | 51 of 32,674 |
| board | **7.9** | 2.8 | 37% → 25% | 22% | 17% | 204 of 35,811 |
| workshop | **9.0** | 5.6 | 47% → 27% | 26% | 19% | 108 of 81,848 |
| reception | **10.3** | 8.1 | 60% → 26% | 25% | 20% | 50 of 163,783 |
| all | **9.0** | -3.8 | 42% → 29% | 26% | 20% | 451 of 344,991 |

Medians over rooms, on virtual time, at 0e2a5134 ([the last fixes](fixes.md#the-release-of-03) came after it), one run each, with seeds (900100 to 900199) and voices that nothing was tuned on. **It is cleaner
than the best microphone in 99 rooms, but in keynotes only the captions have fewer word errors.** A stream's word errors count
every word that leaks into it from another talker; the mix and exports mute it between turns. Captions use [the clear signal](../docs/reference/live-api.md#the-clear-signal), and search four beams where the other columns search one.

A *tidy* day has still mouths, ideal microphones and no other sound. These figures are of version 0.3 (6650279b), on the same seeds, played once. Both days were judged by its checker, and that of 0.3.1 [can count more misses](bugs/N291-two-judges-of-whose-a-stream-is.md).

| A tidy day | **gain**, dB | worst room | word errors: best microphone → stream | in captions | frames over 1 dB worse |
|---|--:|--:|--:|--:|--:|
| keynote | **6.5** | 0.4 | 15% → 20% | 9% | 58 of 29,595 |
| panel | **9.4** | 3.0 | 19% → 14% | 9% | 133 of 32,948 |
| board | **12.0** | 9.6 | 30% → 19% | 12% | 11 of 36,853 |
| workshop | **11.8** | 8.1 | 42% → 18% | 14% | 35 of 83,431 |
| reception | **13.3** | 11.9 | 66% → 19% | 16% | 20 of 165,924 |
