*Replaced by [spent-streams.md](../spent-streams.md),* but for its changes to identity. f19b7a90 has its code. It follows [paused-streams.md](paused-streams.md).

# A stream that has to mute a doubt ends

**The rule removes the runs of hundreds of misses behind a roving microphone. Such rooms lose gain, and a talker has more streams that no link joins.** It does not reach 1 miss in 1,000: one of 18 fresh rooms missed 1,019 times, and 149 since [a louder neighbour ends a stream too](#a-louder-neighbour).

## The problem
Thirteen rooms of a real day were played at a3792274 with the voices for development, and each frame was joined to what its head knew. They were chosen for their hazards, from seeds 8000 to 8056, and missed 494 times.

| Rooms | Misses | Where |
|---|--:|---|
| 4 panels with a roving microphone | 401 | Silent frames, while the talker spoke through another track. Most followed a doubt that the head had muted, since the stream could bear no more of other voices. |
| 2 boards with a swap of seats | 68 | 26 in the first 1.4 s from the new seat. 42 in a stream that had heard 0.4 s of its talker, and later carried whoever took the seat. |
| 7 others | 25 | 11 as a presenter walked. The rest came one or two at a time. |

## The rule
- A head that mutes a doubt says `Unsure`, and the coordinator ends the stream. So does one that, under loudspeakers, mutes at a risk of over 1.2% in a stream with under 2 s of speech. That is a few ends in a hard room, where pauses made one a turn.
- Under loudspeakers a new stream is a stranger's until its own voice links it. The first form linked by place, and made two wrong links in room 8041.
- Nothing is linked to a stream that was mostly other sound. That was added for room 8056's wrong link, which was not played again.

Each cell has a3792274, and then the first two parts. These rooms chose the rule.

| Room | Misses | `snr_checked` | Gain, dB | Degraded, % | Wrong links | Unlinked changes | `der`, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| Panel 8041, roving | 319, 32 | 2,192, 1,737 | 2.9, 0.7 | 2.2, 2.7 | 0, 0 | 4, 12 | 23, 24 |
| Panel 8036, roving | 46, 14 | 1,386, 1,184 | 2.6, -1.2 | 9.4, 5.1 | 0, 0 | 8, 18 | 44, 47 |
| Panel 8056, roving | 2, 2 | 1,555, 1,536 | 2.5, 5.3 | 1.9, 1.7 | 0, 1 | 2, 5 | 8, 10 |
| Panel 8021, a presenter | 0, 2 | 1,669, 1,660 | 11.9, 10.6 | 1.5, 1.2 | 0, 0 | 2, 4 | 10, 13 |

A room of 24 nodes and 30 s on virtual time took 31 to 38 s of processor time before this page's changes, and 29 to 40 s after, in four runs each.

## Fresh rooms
`python -m benchmarks.paired_day` made this table, of 7da82d50 and fff0ef87, from seed 900700, with the readers that nothing is trained on. Time ran out after 18 rooms. Each commit used its own checker, whose rule for a miss is the same.

| Old, new | Rooms | Misses | Worst room | Rooms over 50 | `snr_checked` | Gain, dB | Degraded | Leak, dB | Ghosts | Wrong links | `der` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| keynote | 2 | 2, 0 | 1, 0 | 0, 0 | 3,214, 3,136 | 8.3, 7.2 | 2.7%, 2.8% | -38, -33 | 1, 4 | 0, 0 | 6.3%, 7.9% |
| panel | 4 | 19, 2 | 15, 1 | 0, 0 | 6,317, 6,174 | 9.6, 9.4 | 1.0%, 2.0% | -32, -29 | 1, 6 | 0, 0 | 9.5%, 15.2% |
| board | 4 | 31, 26 | 14, 10 | 0, 0 | 7,882, 7,882 | 10.1, 10.3 | 0.8%, 1.3% | -25, -23 | 0, 3 | 0, 0 | 8.0%, 9.8% |
| workshop | 4 | 23, 1,042 | 14, 1019 | 0, 1 | 14,919, 17,228 | 5.4, 7.1 | 1.5%, 1.8% | -21, -21 | 4, 9 | 0, 0 | 6.6%, 10.2% |
| reception | 4 | 6, 9 | 3, 4 | 0, 0 | 30,632, 30,385 | 10.5, 10.4 | 0.7%, 1.4% | -27, -22 | 0, 12 | 0, 0 | 5.1%, 5.9% |
| with loudspeakers | 3 | 19, 1 | 15, 1 | 0, 0 | 4,626, 4,474 | 8.0, 7.4 | 2.4%, 2.4% | -44, -39 | 1, 6 | 0, 0 | 8.5%, 14.5% |
| all | 18 | 81, 1,079 | 15, 1019 | 0, 1 | 62,964, 64,805 | 9.5, 9.4 | 1.2%, 1.7% | -27, -23 | 6, 34 | 0, 0 | 7.2%, 10.0% |

No other promise was broken, but for one jump at 7da82d50. The newer ghosts include nameless streams.

**Workshop 900713 has 1,019 of the misses,** against 7 at 7da82d50 and 618 at a3792274. So the fault is older than this page, and may be a regression since 0.4, which was not bisected. The other 17 rooms missed 60 times in 60,481 frames, against 74.
It has no loudspeakers. A stream that had heard under 1 s of its talker let in the main talker through its rests, and was then silent in that person's turns for the whole run. Its head reckoned other sound at 1.3 times its own by then.
Ending a resting stream above 1, if its head has seen it from its birth, was played in that room alone. It gave 276 misses, the same gain, and 8 ghosts for 3. It is not in the code.

## What did not help
- **Marking silence.** A degraded frame must be its microphone, so to mark a rest is to open it, which [makes the stream another's](paused-streams.md#what-did-not-help). So little of the allowance for degraded frames could be spent.
- **Ending every stream that is mostly other sound.** Computed from the frames, with no loudspeakers it saves one miss, and ends 6 to 15 streams in each storm: a new head does not know its talker's level.
- **Ending a stream with under 1 s of speech after 6 s of rest.** Computed, it saves those 42 misses, and ends up to four streams a room. Each would be a remark that escapes its talker's erasure, or a link that no voice has borne out. It was not built.
- **Ending such a stream only when a newcomer appears beside it.** That was played, and did not end the stream in question.
- **A cap on the risk of a filtered frame.** Computed, 2% saves 1 of 10 such misses for 0.6 dB in the median room, and 1% saves 4 for 1.8 dB.

## Under faults
The rule first made a storm with a roving microphone worse: 27 ghosts for 15, and 15 wrong links for 9. That showed [an older bug](../bugs/VN1-a-new-coordinator-heard-every-track.md), which ended streams expose.
`storm.toml` was played with 24 nodes and 6 talkers, for 90 s on virtual time. Each cell has a3792274, and then this page's changes. **No stream jumped in any run.**

| Seed | Takeovers | `order_takeover` | Wrong links, by chain | Misses | Degraded, % | Gain, dB |
|---|--:|--:|--:|--:|--:|--:|
| 8501 | 16, 16 | 0, 0 | 0, 0 | 0, 0 | 36, 38 | -1.8, -4.4 |
| 8502 | 16, 16 | 0, 0 | 0, 1 | 0, 17 | 28, 32 | -2.3, -1.7 |
| 8503 | 17, 17 | 0, 0 | 0, 0 | 2, 2 | 32, 33 | -3.9, -4.1 |
| 7404, roving, and not fresh | 14, 11 | 3, 0 | 11, 3 | 102, 91 | 39, 31 | -5.8, -2.8 |

## Splices at a measured lag
Two forms were built in the gateway. Each ends a stream where it would change microphones, and goes on in a linked one. Six rooms had 14 nodes with cards up to 80 ms late, three talkers, and a head killed every 10 s (seeds 8601 to 8606, 45 s).

| A new stream begins | Jumps | Wrong links | Misses | Mean gain, dB |
|---|--:|--:|--:|--:|
| Never | 19 | 0 | 2 | 4.8 |
| If the two cards allow for different delays | 15 | 6 | 3 | 3.7 |
| Unless GCC-PHAT on both signals finds a lag within 2 ms | 5 | 8 | 95 | 3.5 |

Neither ends the jumps, and both join two people, probably since a short piece of a resting stream has only a neighbour in it. Neither was kept. Three rooms of the first row were played at a3792274, and all others with the rule above.

## Identity
`benchmarks.identity` replayed nine of its rooms (seeds 8800 to 8808), and six boards of eight talkers whose 14 nodes stand at one end (8850 to 8855). Cells are totals for those two sets, but intrusion is a mean.

| | Misses | Ghosts | Wrong links | Intrusion, s | Scripted tests |
|---|--:|--:|--:|--:|---|
| As it was | 77, 30 | 3, 4 | 2, 3 | 5.7, 16.3 | |
| **L1: doubt a sharer until a segment rules them out.** Kept. | 77, 19 | 3, 4 | 2, 3 | 5.7, 17.8 | L1's passes. |
| L1: doubt a sharer always | 77, 19 | 3, 4 | 2, 3 | 5.7, 18.5 | Every turn leaks. |
| H103: a new stream once the holder has under 30% | 77, 30 | 3, 11 | 1, 3 | 5.8, 14.3 | H103's passes, but a leak takes a talker's seat. |
| X5: a place beside a talker's waits 1.6 s for its stream | 74, 30 | 2, 4 | 2, 3 | 5.7, 16.1 | No change |
| W70: always ask e^8 to join two persons | 77, 30 | 3, 4 | 2, 3 | 5.7, 16.3 | W70's still fails. |
| F4: ask only e^5 at a far seat, once both have said 10 s | 77, 30 | 3, 4 | 2, 3 | 5.7, 16.3 | F4's still fails, and two alike voices no longer keep their streams. |

## Where workshop 900713 went wrong

It misses 7 times at b06a094d, and 244 at the next commit, 9b8003e3, which lets a frame that is sent in doubt pass the gate.
It then misses 110 times at d97d9038, 357 at 8517ef85, 802 at 25764a52 and 1,019 at f83683ec. Each run used its own commit's checker. It is one room, so the later rises are tied to no single commit.

**That bisection misled.** 9b8003e3 changes no choice of the guard, only `active` and with it the radio's traffic. With the radio's loss changed by 0.1%, 7da82d50 misses 112 and 530 times in this room, so its 7 were luck.
The regression is real all the same, as the next table shows. Which commits made it was not found.

## A louder neighbour
Two streams have 1,010 of the 1,019 misses. Their talkers are quiet, and the presenter walks up beside them, at 10 to 100 times their usual energy at their references.
With no loudspeakers a doubt was never muted, and nor was a rest with a risk of over 15%, however much they let in. One head counted 15 times as much other sound as its own.
The checker then holds the stream to the presenter, so every silent frame in the presenter's turns misses, **also those from before**. That is why it is too late to end a stream that has been outweighed, or to mark its frames.

**The rule** is the one for loudspeakers. A frame that is mostly other sound, at over twice the talker's usual energy, is muted once other sound is a quarter of the stream, or if it alone would make that half.
If it is in doubt, or silence has a risk of over 15%, the stream ends. The frames until that end, mostly one to three, are silent and unmarked. Marking them is no way out, since a degraded frame must be its microphone.

| Workshop 900713, at a loss of 2.3%, 2.4% and 2.2% | Misses | Gain, dB |
|---|--:|--:|
| 7da82d50 | 7, 112, 530 | not noted, 2.5, 3.5 |
| 399e0e6e | 1,019, 954, 1,239 | 2.2, 1.6, 1.3 |
| **The rule, once the head has heard 0.5 s of its talker in this stream.** Kept. | 149, 270, 253 | 3.8, 3.4, 3.5 |
| The rule, once it has heard that in any stream at this place | 37, 33, 158 | 4.8, 4.3, 2.7 |
| That, muting the first frame that would pass a quarter | 28 | 4.7 |
| That, ending only for a doubt | 40 | 4.7 |

The condition was added since the fifth row ended the presenter's own stream just after it had moved. The fourth row's other two runs came too late to check it on fresh rooms, and one had a wrong link. **It is the next thing to try.**
Of the 149, 144 are in one new stream, a quarter of whose sound is a backfill of the presenter. No head counts a backfill.

Sixteen fresh rooms were played with the rule: 900800 to 900804, 900807 to 900809, 900812, 900813, 900817, 900818, 900823, 900828, 900833 and 900838. Eight are workshops, where it acts most.
It muted a frame in seven, which were played at 399e0e6e too. The other nine are counted alike on both sides, since virtual time repeats. Gain and leak are medians.

| 399e0e6e, the rule | Misses | Worst room | `snr_checked` | Gain, dB | Degraded | Leak, dB | Ghosts | Unlinked changes | Wrong links | Remarks missing |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The seven | 26, 20 | 8, 9 | 26,797, 26,705 | 8.4, 8.4 | 2.3%, 2.4% | -27, -25 | 8, 5 | 7, 8 | 0, 0 | 3, 3 |
| All 16 | 95, 89 | 30, 30 | 53,887, 53,795 | 9.1, 9.0 | 2.5%, 2.5% | -25, -23 | 26, 23 | 38, 39 | 2, 2 | 8, 8 |

None of them had an outweighed stream, so they show the rule's cost, and not its use. The leak rose in five of the seven, by up to 9 dB, which was not traced.
Two storms (seeds 8511 and 8512) had the same figures with it and without, and no breach.

The wrong links are older. One is behind a roving microphone. In board 900807 a newcomer took the seat of somebody who had left, and 0.8 s of their speech got a stream that was linked to that person, by the place alone.
The ghosts are [VN3](../bugs/VN3-noises-get-nameless-streams.md).

## Fifty fresh rooms

`python -m benchmarks.paired_day` compared 7da82d50 and c1b953cb, from seed 901000, with the readers that nothing is trained on. A hundred rooms were planned, and processor time ran out at fifty.

| Old, new | Rooms | Misses | Worst room | Rooms over 50 | `snr_checked` | Gain, dB | Degraded | Leak, dB | Ghosts | Wrong links | `der` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| keynote | 10 | 964, 413 | 838, 410 | 2, 1 | 16,249, 14,768 | 11.0, 10.1 | 1.0%, 2.3% | -41, -27 | 5, 12 | 2, 0 | 10.2%, 13.8% |
| panel | 10 | 101, 137 | 24, 80 | 0, 1 | 15,943, 15,168 | 6.1, 4.2 | 1.4%, 3.1% | -27, -21 | 3, 21 | 0, 0 | 10.6%, 20.2% |
| board | 10 | 438, 517 | 378, 502 | 1, 1 | 18,773, 18,544 | 9.2, 8.3 | 1.2%, 2.1% | -23, -24 | 2, 22 | 0, 0 | 7.6%, 10.6% |
| workshop | 10 | 51, 24 | 23, 5 | 0, 0 | 38,468, 38,201 | 9.4, 9.0 | 0.9%, 1.5% | -30, -27 | 1, 6 | 0, 0 | 7.2%, 8.7% |
| reception | 10 | 51, 23 | 17, 6 | 0, 0 | 86,378, 84,368 | 10.9, 9.9 | 0.9%, 2.8% | -28, -21 | 2, 16 | 0, 0 | 6.5%, 7.3% |
| with loudspeakers | 13 | 917, 526 | 838, 410 | 1, 2 | 20,953, 19,647 | 7.3, 4.7 | 1.5%, 3.0% | -29, -26 | 5, 23 | 2, 0 | 11.1%, 19.5% |
| all | 50 | 1,605, 1,114 | 838, 502 | 3, 3 | 175,811, 171,049 | 9.6, 8.8 | 1.1%, 2.4% | -27, -24 | 13, 77 | 2, 0 | 8.4%, 12.1% |

Neither had any other breach, and the new code saved every frame. Misses fell from 1 frame in 110 to 1 in 154, where the aim was 1 in 1,000 and no room over 50. Board 901032 has 502, keynote 901010 has 410, and panel 901046 has 80; none was traced.
The other 47 rooms have 122. The median gain fell by 0.8 dB, and by 2.6 under loudspeakers. Ghosts, leak and `der` are all worse, and the ghosts of [an earlier sample](#a-louder-neighbour) were nearly all nameless streams.
