*Current* for tracks, talkers and crowds. How the evidence is weighed, and the speaker net, are replaced by [hypotheses.md](hypotheses.md). The rig named here is in 424c0d6.

# Identity gets one owner

**The problem.** Three parts decided who was who. The tracker lent and merged streams, the gateway overruled it with four
verdicts that nobody acknowledged, and each move made the heads forget a filter. With silent rests, most misses of the 1 dB promise were
a double that lived on, or a talker in another's stream. A thirteenth person evicted another.

**The choice.** A track is a place and a talker is a person, and a plan's group names both. Heads embed the sound that they filter.
One module on the coordinator turns place, voice and time into a chance for each talker at each track.
[docs/internals/identity.md](../docs/internals/identity.md) says how. `Relabel`, the loans and the gateway's merger are gone. The voices were not left to the gateway,
because an unpublished candidate's sound is not on the air, and because a head has the estimate from before the guard.

All figures are on virtual time, with silent rests. Rooms for tuning have readers of `voices/` whom the speaker net never met. To run faster,
they have two heads, unless it says otherwise.

## In the whole mesh

48 real rooms (seeds 6100 to 6147), with more boards and workshops than a day has, a third with `equal_voices`, and four with
loudspeakers. All rows have the filter and the tracker's nets of f312ac6. Means for a room, of about 3,150 checked frames; gain is paired.

| Design | Gain, dB | Misses (of identity) | `der` | Wrong talker | `intrusion_s` | Ghosts | Unlinked | Rooms with either |
|---|---|---|---|---|---|---|---|---|
| Loans and verdicts (9902d77) | 6.3 | 21.9 (16.2) | 7.7% | 1.9% | 6.5 | 0.40 | 0.23 | 15 |
| One owner (b1f62fc) | -0.1 ± 0.2 | 18.4 (13.3) | 6.5% | 1.7% | 7.6 | 0.23 | 0.10 | 9 |
| Calibrated again, and a homeless talker may be anywhere (9b8557d) | +0.2 ± 0.2 | 17.0 (10.5) | 6.3% | 1.5% | 8.0 | 0.23 | 0.08 | 12 |
| The same, with tracks confirmed at evidence 7 and not 3.5 | +0.2 ± 0.2 | 15.3 (10.5) | 6.1% | 1.2% | 7.9 | 0.19 | 0.04 | 8 |

So ghosts and unlinked changes have halved, the misses of identity have fallen by a third, and the gain is as it was. The price is that a newcomer's
stream opens later: `first_word_s` went from 0.9 to 1.8 s, which backfill covers. Doubts also add to `intrusion_s`.
About 5 misses a room are muted onsets in rooms whose identity is right.

With the filter and the tracker's nets of 006d957, in 40 of those rooms, the gain was 6.8 dB, `der` 6.0% and the wrong talker 1.5%. But there were 22 misses
in 2,450 frames, and 19 of them were of identity: five rooms held 71% of all. Confirming at 7 again looked better (24 rooms: +0.4 ± 0.4 dB, and 14 misses against 17), so
it was kept (8eaa6b0). **Proposing places generously did not pay.** Letting a stream go back for 10 s of speech (ca1b9a9) was within the noise: +0.2 ± 0.3 dB.

## The scenarios

With the readers of `speech/`, and as many heads as groups, at d9d42f8: before the filter and the tracker's nets were trained again. Means.

| Rooms | Gain, dB | Wrong talker | Unlinked changes | Word errors in the first 5 s (median) |
|---|---|---|---|---|
| `everyone-moves`, seeds 6310 to 6317 | 10.1 | 1.3% | 0 | |
| 8 real boards, 6320 to 6327 | 6.5 | 1.5% | 0.1 | 29% |
| The same with `equal_voices` | 5.1 | 3.5% | 0.4 | |
| 8 real panels without loudspeakers, 6340 to 6347 | 5.4 | 1.6% | 0.5 | 29% |
| The same with `equal_voices` | 4.5 | 4.0% | 0.3 | |
| `afternoon`, 6270 to 6272, with the tuning readers and two heads (aa092d7) | 9.0 | 0.1% | 0 | |

## The voice is the bottleneck

A filter goes with its track, whichever stream that feeds. So a recording of what `Talkers` was told can be replayed in a second.
`benchmarks/identity` is a tidied form of the script that gave these figures; it leaves out backfill. 103 recordings, means:

| | Misses of identity | Loss of gain, dB | Wrong talker | Doubles |
|---|---|---|---|---|
| As at 9b8557d | 30 | 0.75 | 3.0% | 0.16 |
| With embeddings that never confuse two people | 13 | 0.46 | 1.8% | 0.01 |
| With the tracker's odds weighted by 1.4, and a change of seat less rare | 29 | 0.66 | 2.7% | 0.17 |
| And a swap weighed at both seats (12f0103) | 26 | 0.68 | 2.7% | 0.17 |
| And ending a stream that is probably doubled (12f0103; not kept) | 25 | 0.74 | 2.7% | 0.17 |
| Or looking back 16 s and not 8 (not kept) | 42 | 0.72 | 3.0% | 0.19 |

A dozen other thresholds were each moved, and none gained more than the noise. What is left is mostly two people whom the net takes
for one, or one person who sounds different at a new place. On trials between places its Cllr is 0.49, against 0.25 on all trials.

**A larger net on more voices did not help** (1757804). It had twice the arithmetic, 80,000 made voices of which half were equalised, and six times the
examples (8,400 steps). Its readers were coded again at 22 kbps, to reach the GPU. Equal error rates on the same filtered sound, in 71 rooms:

| After | 0.4 s | 0.9 s | 1.9 s | 3.9 s | Time for a segment |
|---|---|---|---|---|---|
| The shipped net | 11.0% | 7.4% | 3.6% | 2.2% | 1.9 ms |
| The larger one | 11.6% | 8.0% | 4.4% | 2.4% | 4.5 ms |
| The mean of the two | 10.3% | 6.9% | 3.6% | 1.9% | |

Its teacher has half these errors ([voices.md](replaced/voices.md)), so the 500 readers are the likely limit. Whitening the
embeddings by their scatter within a reader gained little: 3.8% became 3.4% at 3 s, and nothing changed at 1 s.

## Many people

A room filters the 20 tracks that were heard last. A talker beyond those loses their stream until they speak again, since a stream that
went on in silence would be muted for the 0.6 s that the tracker needs. That design was reasoned and not compared.

| `sixteen`, seeds 6300 to 6307, readers of `speech/` | Gain, dB | Wrong talker | Misses in about 2,400 | `intrusion_s` |
|---|---|---|---|---|
| At d9d42f8 | 5.4 | 6.7% | | |
| With the new filter and tracker, and four heads | 7.8 | 1.3% | 10 | 19 |
| And longer odds against a known talker in a crowd (38f55f2) | 8.4 | 1.0% | 4 | 10 |

Among 15 silent talkers, one often sounds like the newcomer. The weight for that was chosen on replays of five other rooms; here it gains 0.6 ± 1.0 dB.
With two heads, the 14 references that are not heads send finely and jam the radio, and three rooms gained -0.4 to 4.4 dB (0ca812f).
Thirty talkers lost 3.8 and 5.3 dB in that same setting. At 4d89837, with four heads, 2 rooms of thirty (from seed 6350, 150 s) gained 0.8 dB,
and 15% of their frames were degraded, probably by the same jam. They have not been run with a head for each group.

## When people cannot be told apart

| Room | Nodes in one spot | Crosstalk in unfiltered frames | Segments unlike their track's holder |
|---|---|---|---|
| 4 rooms with 4 or 6 nodes and 3 talkers, which separate | yes | 8 to 23% | 0 to 3% |
| 3 rooms with all nodes on one table, or a fifth of one | yes | 18 to 48% | 27 to 40% |

Crosstalk was tried first (1e3c9b7), and gave two of the small rooms one stream for everybody. The voices tell the two kinds apart.
On fresh seeds, two rooms with all nodes on one table went to one stream after 16 and 26 s, and those two small rooms did not.

## Wrong guesses

- **That every new track should become a source.** Most were a restless talker in the same seat, and two sources then shared one voice.
  A new track at a silent one's place now goes on from it (b1f62fc).
- **That a talker's old place must leave the filter when their stream does.** It made no difference: 0.1 dB in 34 rooms.
- **That a calibration on real readers holds for all voices.** Two of eSpeak's voices often have a cosine of 0.97, so newcomers were given others' streams, and
  `meeting` fell to 1.9 dB. Likeness now counts only between voiceprints whose segments scatter as people's do, and it is back at 9.8 (acee725).
- **That a deaf head can tell an onset by its own microphone's level.** Others' speech rises as much, and `leak_db` lost 5 dB (111aa2c).

## What is left

- A better speaker net: more readers, or the teacher itself on a machine that can afford it.
- A silent talker among the 20 still costs a sender. One beyond them loses their covariances and
  the start of their next turn. Quiet rivals now sleep ([lost-gain.md](lost-gain.md)).
- A stream that is wrongly lent for longer than its owner has spoken becomes the other person's in the checker's eyes, and then misses by the hundred.
- Roving microphones were not tuned for, and `Track.is_amplified` is not used.
