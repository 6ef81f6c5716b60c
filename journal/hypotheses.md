*Current.*

# Rival hypotheses, and the teacher's ears

**The problem.** On a real day, 85% of the misses of the 1 dB promise were mistakes of identity, and six rooms of 100 held 61% of them.
We traced four such rooms, and three told one story. A few seconds of misleading voice made the coordinator *settle* a seat: it moved those
seconds into another voiceprint, and forgot the alternative. The spoilt voiceprints then confirmed the mistake.

| Room | What was settled | What should have undone it |
|---|---|---|
| Board 5052 | A newcomer had swapped seats with a silent talker. | That talker spoke at their own seat, 6 s later. |
| Board 5027 | A newcomer was a silent talker who had moved, so their streams were linked. | The same, 14 s later. |
| Workshop 5018 | Two who sat still had swapped seats. | Every later turn of both. |
| Board 5037 | Nothing: a real swap was seen only 11 s late. | |

**The choice.** Two changes, each of which halves the misses.

1. Nothing is settled. The coordinator keeps the 16 likeliest accounts of who spoke each turn, each with its own voiceprints and seating.
   Their prior is fitted to recorded rooms. [docs/internals/identity.md](../docs/internals/identity.md) says how streams follow from them.
2. Heads run CAM++ itself. The small net that was [distilled from it](replaced/voices.md), and its training, are gone.

## In replays

153 rooms without loudspeakers (seeds 6400 to 6599), with 55 readers of `voices/` whom neither net was fitted to. Most have a change of seat, and a
quarter `equal_voices`. They went through the offline stages with silent rests, so there is no radio. The odds were fitted to these same rooms.
`benchmarks/identity` is a tidied form of the scripts that gave these figures, and reckons them a little differently. In the three boards above, the replay gave
280, 195 and 114 misses, and the mesh 281, 236 and 106. Means for a room:

| | Misses of identity | Gain, dB | Wrong talker | Intrusion, s | Rooms with a ghost or an unlinked change | Talkers not found |
|---|--:|--:|--:|--:|--:|--:|
| Settled seats, small net (424c0d6) | 20.7 | 9.3 | 2.6% | 6.6 | 21% | 0.22 |
| Hypotheses, small net; unfinished turns weighed apart | 13.5 | 9.6 | 2.7% | 8.0 | 29% | 0.19 |
| And weighed together | 10.2 | 9.6 | 2.7% | 7.6 | 29% | 0.19 |
| And CAM++ | 6.3 | 10.2 | 1.3% | 3.9 | 15% | 0.08 |
| And a stranger believed at 0.7, after 0.4 s | 4.9 | 10.3 | 1.1% | 2.9 | 14% | 0.04 |
| **And whole voiceprints compared, and the other mends below** | **4.9** | **10.3** | **1.1%** | **3.0** | **12%** | **0.05** |

In the 27 rooms with loudspeakers, the first and last rows have 7.7 and 3.2 misses, 4.4% and 3.2% of speech under the wrong talker, and 0.30 and 0.15 wrong links.

| What else was tried | Result |
|---|---|
| 12 hypotheses in place of 32 | No change. |
| Opening a stream at a doubt of 0.03, not 0.1 | 0.3 fewer misses, for 1.3 s more of intrusion. |
| Turns of at most 3 s, not 6 | No better; with loudspeakers, 4.6% under the wrong talker against 3.2%. |
| Ending a stream that falls silent with under 1 s of speech | No fewer misses, and three times the changes of stream. |
| Longer odds on a change of hands at an amplified track; cutting a turn at an unlike segment | No better; the cut never fired. |
| For the small net: whitening; normalising by the room's other voices | The log loss of naming a turn by its voice fell by 12% and 2%. CAM++ took 52% off. |

## In the whole mesh

64 rooms of a real day (seeds 6700 to 6779, less the receptions), with the readers of `speech/` and silent rests, on virtual time. Each was run once at a60f420,
and once with the change of f53bf3d put on top, less a few small mends that were judged only in replays. Means for a room; ± is the standard error of the paired difference.

| | 41 without loudspeakers | 23 with them |
|---|--:|--:|
| Misses of 1 dB | 24.3 to **12.4** (± 4.9), in 2,600 frames | 6.3 to **11.0** (± 3.4), in 1,500 |
| Of those, by identity | 19.7 to 7.3 | 2.4 to 7.3 |
| Gain, dB | 7.6 to 8.4 (± 0.2) | 6.4 to 7.1 (± 0.5) |
| Wrong talker | 1.8% to 1.1% | 1.2% to 1.4% |
| `intrusion_s` | 6.5 to 5.0 | 3.5 to 3.5 |
| Rooms with a ghost or an unlinked change | 12 to 8 | 7 to 10 |
| Rooms with every talker found | 37 to 41 | 21 to 21 |
| Wrong links, in all | 0 to 3 | 0 to 1 |
| `wer` | 30% to 27% (± 3) | 38% to 42% (± 2) |
| In a talker's first 5 s | 36% to 31% (± 1) | 41% to 35% (± 2) |
| `leak_db` | -38 to -36 (± 2) | -39 to -36 (± 3) |

**So without loudspeakers one frame in 210 still misses, where the aim is one in 2,000, and rooms with loudspeakers may have got worse.** Six rooms hold half of all misses.
We traced five, in the mesh or offline: in three, two people shared a track; in one, a person had two at once; in one, a swap went unseen.
In replays, opening doubts only from 0.3 takes 5 dB off the leak, for 0.9 more misses a room.

## What it costs

A segment takes 20 ms of a core, against 2 ms, and there are two a second for each person who is speaking. A head does it in ten slices, between its frames.
The weights are 7 MB on disk and 27 MB in a process that heads a group; the lab's nodes share one copy. A refresh of `Talkers` takes 2 ms with 8 people, and 6 ms with 40.

`meeting` for 60 s as real processes, on a virtual machine of 8 cores, twice on each side of the change:

| | Delay at 99%, ms | Cores a room | Busiest node, of a core | Largest node, MB |
|---|--:|--:|--:|--:|
| Before | 219; 215 | 3.58; 3.68 | 0.33; 0.34 | 74; 74 |
| After | 197; 211 | 3.69; 3.65 | 0.35; 0.34 | 77; 74 |

## Wrong guesses

- **That unfinished turns could be weighed one at a time.** Two who swap seats often begin together. Each turn alone is then an unlikely
  move, and neither stream followed until one turn had ended.
- **That hypotheses mend every mistake.** Once one person was taken for two, the newer voiceprint foretold each turn better, being from the same
  place. So whole voiceprints are compared too. With 3 s on each side, 95% of one person's pairs at two places score above 3.7, and 99.9% of two people's below 0.
- **That a better net is better for all voices.** CAM++ takes eSpeak's men for one man and its women for one woman. In ten such rooms, 6% of speech
  was under the wrong talker, and 9% once whole voiceprints were compared. Scaling the odds by the room's likest pair did not cure it. Projecting out the two directions
  that those voices share left 1.6%, and cost real readers nothing.
- **That taking two persons for one is evidence.** It first multiplied a hypothesis's weight, which revived unlikely ones (f53bf3d). Now it only shares that weight.
- **That the tracker's odds for a talker's old seat still speak of them** once another has taken it. They kept a leaver from being known on their return.

## What is left

- Half of the misses that remain are in the first 0.8 s after a change of seats, before any voice has been heard. Another quarter are a silent walker's first words.
- Two neighbours on one track, and one person on two at once. A track that jumps to a neighbour in mid-turn is found out only at the next turn.
- Backfill is one microphone, so a talker's first words are hardly better than the best microphone's.
