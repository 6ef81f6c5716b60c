*Replaced by [spent-streams.md](../spent-streams.md).* The pauses were [taken back](#taken-back), and 2a28449d has their code. It follows [sure-streams.md](sure-streams.md).

# A stream that can be neither silent nor open ends, until its talker speaks

**The rule halves a day's misses, and does not reach 1 in 1,000:** 348 against 696 in 60 fresh rooms. Rooms with loudspeakers lose about 2 dB, and have many more ghosts and wrong links.
A part of it that acted with no loudspeakers made storms worse, and was taken back after that day was played.

## The problem
A silent frame misses the 1 dB promise if it lies in its talker's turn, and its reference has an SNR of over 1 dB. A stream's talker is whoever explains most of its sound.
So a stream can miss in two ways: it mutes its own talker, or it lets in so much of another that all its silence in *their* turns counts.

Seven rooms were played at 92963b18 with the training readers (seeds 7101 and 7102), and each of the checker's frames was joined to what its head knew. They had 125 misses:

| The frame | Under loudspeakers | With none |
|---|--:|--:|
| Silent, between turns | 75 | 11 |
| Silent, within 0.8 s of its talker's speech | 15 | 0 |
| Filtered | 18 | 2 |
| A bare microphone | 4 | 0 |

Of the 18, 16 were the last rule's doing: it let the presenter into a real remark ([H106](../bugs/H106-a-remark-under-the-loudspeakers.md)).

## What did not help
These were computed from the same frames, and not played.

- **Opening more rests.** The first guess was that the head knows enough: 59 of the 101 silent misses had a risk of over 4%. But every rule lies on one curve. The best was a fit to the risk, the doubts, and whether any stream accounts for the sound.

  | Under loudspeakers | Silent misses | Other sound over own: median stream, worst |
  |---|--:|--:|
  | As it was | 85 | 0.08, 0.65 |
  | The fit, strict | 108 | 0.08, 1.05 |
  | Looser | 66 | 0.18, 3.2 |
  | Loosest | 36 | 0.41, 6.9 |

  A stream that passes 1 is another person's, and misses by the hundred. Marking those frames as degraded changes nothing, since they are the same microphone.
- **Spending the gain on caution.** To filter no frame with a risk of over 0.6% saves 5 of 25 filtered misses, for 1.3 dB.

## The rule
Silence is a claim, and a stream that has ended makes none. So a head asks for a **pause** once its talker has been quiet for 0.4 s, if another person uses loudspeakers,
and somebody else speaks or there is sound that nobody accounts for. A stream that is open in doubt goes on until 29% of it is other sound.

The coordinator ends the stream and keeps the track as a candidate, so the filter forgets nothing. At the next **onset** the head says so, and the next plan has a linked stream, born at that frame.
A plan takes one round trip, so the onset is on time, as a degraded frame. Words for which no onset is found are fetched into a nameless stream, as muted ones were.
To wait for the tracker instead would make the first 0.5 to 1 s of each turn late. To pause at the gateway, under one plan id, would break the promise that its links have no gap.

No stream now mutes, for the sake of purity, a frame that is probably its talker's. The doubt of a stream's own track is gone.

## When is it an onset?
| Misses, and gain in dB | 92963b18 | The filter's `active` alone | Also a risk of silence of 15% | **That, for the likeliest place only** |
|---|--:|--:|--:|--:|
| Keynote 7101 | 58, 5.7 | 25, 2.4 | 53, 3.6 | 14, 3.3 |
| Keynote 7102 | 0, 9.5 | | 0, 5.5 | 0, 5.0 |
| Keynote 7103 | 189, -1.7 | 13, -0.3 | | 1, -0.5 |
| Panel 7101 | 25, 2.1 | 8, 1.1 | 15, 1.7 | 18, 2.8 |
| Panel 7102 | 29, 2.6 | 9, -1.2 | 16, 1.9 | 27, 0.2 |
| Panel 7103 | 4, 3.5 | | 0, 1.0 | 0, 2.7 |

The first form lost loud first words. In the second, one sound that nobody accounted for woke five paused talkers at once. The forms also differ in smaller thresholds, and these rooms chose them.

## What had to follow
A talker now has about one stream a turn under loudspeakers, so a lost link costs more.
- Each stream is linked to its talker's first as well as their last, and plans repeat older links in turn.
- `micmesh listen` used to stop 30 s after its talker's stream. It now waits while others have streams.
- A stream's first frame used to be a bare microphone. That lets a presenter into a question, so a stream that begins drowned now begins filtered. Keynote 7102 gained 0.6 dB by it.

## Fresh rooms
`micmesh day --real --first-seed 900500 --no-words`, with the readers that nothing is trained on, and recorded noises. **Time ran out after 62 of the 100 rooms at 7da82d50, and 70 at fa24c039,** so the columns are not of quite the same rooms.
Each cell has those two. The second also has [nameless streams](../owed-speech.md), which count among its ghosts and in its leak.

| | Rooms | Misses | Worst room | `snr_checked` | Gain, dB | Degraded, % | Leak, dB | Ghosts | `der`, % | Wrong links |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Loudspeakers | 17, 19 | 241, 121 | 71, 22 | 26,090, 27,565 | 6.8, 4.5 | 1.3, 3.5 | -31, -18 | 7, 58 | 14.4, 17.4 | 0, 63 |
| None | 45, 51 | 462, 261 | 183, 91 | 157,806, 169,731 | 9.5, 9.1 | 1.1, 1.6 | -26, -26 | 11, 56 | 7.0, 8.4 | 0, 10 |
| **All** | 62, 70 | **703, 382** | 183, 91 | 183,896, 197,296 | 9.2, 8.8 | 1.1, 2.1 | -27, -24 | 18, 114 | 9.0, 10.8 | 0, 73 |

That is 1 frame in 262, and 1 in 516. Rooms with over 50 misses went from four to one. In the 60 rooms that both finished, the median gain fell by 0.45 dB, and the mean by 0.95.
Under loudspeakers, speech in another talker's streams rose from 3.9% to 6.8%, though `intrusion_s` fell from 10.6 to 7.0. The six rooms that chose the rule had mostly shown the first to fall.
Neither commit broke another promise. But fa24c039 had 15 crashes, whose logs were not kept. Their number fits [SP7](../bugs/SP7-a-joined-track-crashed-the-coordinator.md), which was mended later.

## Under faults
At first a stream also paused with no loudspeakers, once 29% of it was other sound. **That was a mistake under faults.** A paused talker is not handed to the next coordinator,
and their next stream went back through the whole blind spell, as a bare microphone. A tester found 10 s of another person in one.
So that part is gone, and under loudspeakers no stream goes back through a blind spell. Some of the day's fall in rooms with no loudspeakers may have gone with it.

`storm.toml` with 24 nodes and 6 talkers, for 90 s on virtual time. Each cell has misses, `wrong_same_talker_by_chain` and `order_takeover`. No stream jumped.

| Seed | 92963b18 | With that part | Without |
|---|--:|--:|--:|
| 7401 | 23, 2, 0 | 113, 16, 0 | 1, 0, 0 |
| 7402 | 0, 0, 0 | 94, 13, 1 | 1, 0, 0 |
| 7403 | not run | 82, 7, 0 | 38, 2, 0 |
| 7404, with a roving microphone | 19, 4, 1 | 34, 30, 0 | 36, 45, 0 |

Fallbacks soon outweigh the talker of a short stream. So no stream pauses for a minute after a change of coordinator, or a loss of sketches.
That room then had 5 wrong links, but 151 misses and one `order_takeover`. So a lasting stream has its old fault back for that minute. Two people under one name were judged the worse. It is one room.

## What is left
| Kind | Tried | To try |
|---|---|---|
| Two sources claim one amplified voice, and a young stream filters or mutes it in the 9 frames before its pause | Computed for 205 misses: a pause at its first quiet frame saves 44, and cuts 76 turns that go on. | End the stream at the head's frame, and not two later: that saves about 27. |
| A quiet interjection under a louder neighbour, at a risk of under 1% | With no loudspeakers, opening at 0.3% saves 14 of 16, and opens 6,065 frames to other voices. | Pause every stream between turns. |
| Under faults, a resting talker's stream is mostly fallbacks, and so a neighbour's ([KN28](../bugs/KN28-a-takeover-joined-two-people.md)) | Marking its bare frames | Let the gateway ask for the pause: a head does not know what it has sent. |
| With no loudspeakers, a wrong doubt makes a rare talker's stream a neighbour's | [A pause](#under-faults) | Put it back, now that only a calm room pauses. |
| Risks of about 1% in filtered frames | Above | A better filter |
| The first half second from another seat | [No fix is possible](../bugs/A7-the-1-db-promise-is-missed.md) for a stream that lasts. | |

## Splices at a measured lag
The proposal was to measure the lag between two microphones at a splice, and to begin a linked stream if it is more than travel allows. No station knows how far apart two nodes are, so the limit must be one number.
It was tried on the sound of seven rooms, six of them with loudspeakers: GCC-PHAT over 256 ms between a talker's two nearest nodes, at 935 moments, with true clocks and with an error added.

| Limit, ms | Sound splices refused, % | Errors found, %: of 4 ms | 6 ms | 18 ms |
|--:|--:|--:|--:|--:|
| 2 | 24 | 96 | 99 | 98 |
| 4 | 18 | 57 | 94 | 97 |
| 8 | 15 | 15 | 18 | 95 |

The jumps on record are of 2 to 6 ms. To find those, a healthy room would end a stream at one splice in four, and a fallback's other signal is often the one that was lost. So it was not built.
It could serve where a clock is known to be in doubt, as with [late cards](../bugs/G10-missed-card-delays.md) or [a dozing client](../bugs/KN35-a-dozing-client-parts-the-clocks.md). That was not tried.

## Taken back
Wrong links put two people under one name, which is worse than a miss. So three forms were played in eight new rooms with loudspeakers, with the voices for development:
keynotes 7701, 7702, 7705 and 7706, and panels 7700 to 7702 and 7706. Gain, the degraded share and leak are medians.

| | Misses | `snr_checked` | Gain, dB | Degraded, % | Leak, dB | Ghosts | Unlinked changes | Wrong links |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None of this page's changes | 703 | 13,428 | 7.2 | 3.4 | -26 | 17 | 24 | 0 |
| All of them | 10 | 12,474 | 6.8 | 1.8 | -20 | 15 | 37 | 5 |
| All but the pauses | 4 | 12,813 | 9.1 | 1.6 | -27 | 8 | 24 | 0 |

One room has 644 of the 703. So in these rooms the other changes did the good, and the pauses only harm. They were taken out. No whole day has been played without them.
The last row still sent its onsets. With those gone too, which shifts every later draw of the radio, the four panels had 36 misses where it had 4, and gained 3.5 to 12.7 dB. So counts of misses in so few rooms say little.
