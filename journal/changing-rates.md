*Current.*

# Rates that change partway

[ED9](bugs/ED9-a-wrong-rate.md) tried twelve ratios on a file that matched nothing. One whose rate changed partway matched in part, and the rest was played out of step ([RI3](bugs/RI3-a-rate-that-changes-partway.md)).

Takes are now fitted to a timeline one by one. A stretch between two matches is passed over if it is as long in the take as on the timeline, so silences cost nothing. Any other is resampled at each ratio of two common rates, loudness picks the two likeliest, and coherence decides. The change lies where the two matches leave no time missing, and the take is cut there, so that the aligner puts the rest in step by itself. The timeline may have a wrong rate too, so a vote then decides for each stretch.

## Options

- **Test each take against all the others at once** was not built. Two devices that change together match each other, and neither would show a gap.
- **In a tie, believe the quicker side,** as before. That sped up the good one of two files when the other fell from 48 to 24 kHz. The speaker net's odds of speech were -4.7 to 0.7 at half speed, -2.3 to 0.6 at double, and 1.9 to 6.2 at the right one, in nine recordings. They now break a tie of 1.3 times or more. At 44.1 against 48 kHz they say nothing.
- **Resample what was decoded at 16 kHz.** A stretch at 16 kHz under a header of 48 then has nothing over 2.7 kHz. Such a file is decoded again at a higher rate.

## Trials

Thirty-six random folders of two to four devices with drift, in which one or two files change once or twice among eight rates, at any moment. Thirty-one were whole and in step. All five failures had two wrong files.

| Cause | Folders | Change |
|---|--:|---|
| Two devices changed within 2.3 s, and the earlier moment was taken for both | 1 | The median of the moments is taken |
| The timeline was begun from a take that was three times too long | 2 | It begins from the largest set of takes, with the one of median length |
| A stretch at 8 kHz under a header of 44.1 or 48 | 2 | None |

After those changes, two of the five passed. The other three have the right rates and lengths, but a device is over half a millisecond out of step for 7 to 18 s of the 40.
