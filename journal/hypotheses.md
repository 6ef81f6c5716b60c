*Current.*

# Rival hypotheses, and the teacher's ears

**The problem.** On a real day, 85% of the misses of the 1 dB promise were mistakes of identity, and six rooms of 100 held 61% of them.
We traced four such rooms, and all told one story. A few seconds of misleading voice made the coordinator *settle* a seat: it moved those
seconds into another voiceprint, and forgot the alternative. The spoilt voiceprints then confirmed the mistake.

| Room | What was settled | What should have undone it |
|---|---|---|
| Board 5052 | A newcomer had swapped seats with a silent talker. | That talker spoke at their own seat, 6 s later. |
| Board 5027 | A newcomer was a silent talker who had moved, so their streams were linked. | The same, 14 s later. |
| Workshop 5018 | Two who sat still had swapped seats. | Every later turn of both. |
| Board 5037 | Nothing: a real swap was seen only 11 s late. | |

**The choice.** Two changes, each of which halves the misses.

1. Nothing is settled. The coordinator keeps the 16 likeliest accounts of who spoke each turn, each with its own voiceprints and seating.
   Their prior is fitted to recorded rooms. [docs/identity.md](../docs/identity.md) says how streams follow from them.
2. Heads run CAM++ itself. The small net that was [distilled from it](replaced/voices.md), and its training, are gone.

## In replays

153 rooms without loudspeakers (seeds 6400 to 6599), with 55 readers of `voices/` whom neither net was fitted to. Three quarters have a change of seat, and a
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
| For the small net: whitening; normalising by the room's other voices | The log loss of naming a turn by its voice fell by 12% and 2%. CAM++ took 52% off. |

## What it costs

A segment takes 20 ms of a core, against 2 ms, and there are two a second for each person who is speaking. A head does it in ten slices, between its frames.
The weights are 7 MB on disk and 27 MB in a process that heads a group; the lab's nodes share one copy. A refresh of `Talkers` takes 2 ms with 8 people, and 6 ms with 40.

## Wrong guesses

- **That unfinished turns could be weighed one at a time.** Two who swap seats often begin together. Each turn alone is then an unlikely
  move, and neither stream followed until one turn had ended.
- **That hypotheses mend every mistake.** Once one person was taken for two, the newer voiceprint foretold each turn better, being from the same
  place. So whole voiceprints are compared too. With 3 s on each side, 95% of one person's pairs at two places score above 3.7, and 99.9% of two people's below 0.
- **That a better net is better for all voices.** CAM++ takes eSpeak's men for one man and its women for one woman. In ten such rooms, 6% of speech
  was under the wrong talker, and 9% once whole voiceprints were compared. Scaling the odds by the room's likest pair did not cure it. Projecting out the two directions
  that those voices share left 1.6%, and cost real readers nothing.
- **That the tracker's odds for a talker's old seat still speak of them** once another has taken it. They kept a leaver from being known on their return.

## What is left

- Half of the misses that remain are in the first 0.8 s after a change of seats, before any voice has been heard. Another quarter are a silent walker's first words.
- A track that jumps to a neighbour in mid-turn is found out only at the next turn.
- Backfill is one microphone, so a talker's first words are hardly better than the best microphone's.
