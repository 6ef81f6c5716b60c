*Current.*

# Whose is a nameless remark, when a talker is erased?

**The problem.** [Nameless streams](owed-speech.md) made every erasure withhold all of a meeting's remarks ([SP6](bugs/SP6-an-erasure-withheld-every-remark.md)).
And frames that nobody had judged destroyed other people's words ([TK1](bugs/TK1-erasing-a-silent-talker-took-an-outage.md)).

| Option | Outcome |
|---|---|
| Doubt every remark | As before: 100 doubts an hour. |
| Go by the microphone alone | It would have cleared 7 of 12 remarks of the erased talker's, made from a new seat. |
| Destroy a remark that sounds like them | Not built. One remark of another's in a hundred scored over 3.6, as theirs do. |
| Clear a remark only if its place and its voice are both another's, and put the rest to a person | **Chosen.** `archive/likeness.py` |

A clearing is a `Release` of the `Suspect` that any proxy would otherwise add. So no format changes.

## The limit for the voice

Twelve rooms of `benchmarks.remarks`, with development voices. Each remark was cut from its best microphone, and scored against each known talker.

| Cleared under a log likelihood ratio of | Their own, of 213 | Others', of 823 |
|--:|--:|--:|
| -5 | 2 | 462 |
| -3 | 5 | 677 |
| -2 | 5 | 736 |
| 0 | 13 | 785 |

Four of those five were spoken over another talker. So the limit is -2, or -5 over another. A remark from the talker's own microphone is never cleared, so a miss also needs a change of seat.
A remark that fits whoever sits at its place better, by 3, is cleared too.

## What an erasure takes

Three real-day rooms (seeds 701 to 703, development voices). Each of 22 talkers was erased in turn.

| | Before | After |
|---|--:|--:|
| Others' speech that is destroyed, of 3,293 s | 1,096 s | 773 s |
| Their own speech outside the moments, of 686 s | 4.1 s | 6.7 s |
| Nameless remarks that are put to a person, of 73 | 73 | 27 |
| Other doubts | 0 | 3 |

About ten of the 27 are their own. The 6.7 s include those, which are withheld, and were not counted apart.

## What failed

- Taking only 0.5 for unjudged missed the fade towards it ([TK5](bugs/TK5-a-fading-guess-destroyed-speech.md)), and a neighbour's 0.52 ([TK3](bugs/TK3-an-erasure-took-a-neighbours-vote.md)).
- Sparing weak frames also at the edges of the talker's own turns left 8.4 s of their speech.
- Doubting weak frames from 0.3 on made 11 doubts, and withheld no more of their speech.
