# O143: Of two people who spoke at once in an outage, one was often not captioned

State: partly fixed

Found by: measuring the cut of [U53](U53-words-twice-where-two-spoke-in-an-outage.md) in rooms.

**How it showed.** In 14 rooms, 138 pairs of phrases were spoken at once, each at least 3 dB ahead at its own microphone. In 63 the second was taken for a copy of the first, and left out of captions and transcript. The sound itself was saved.

**Cause.** Each bare microphone hears both talkers, so their spectrograms correlate by more than the 0.5 that marks a copy ([H1](H1-outage-words-under-wrong-names.md)).

**Fix.** Two bare microphones are copies only if the ratio of their levels also stays within 3 dB rms. Now 17 are left out, and 8 more lose a lead that passes the same test.
H1's own outage had lost a sentence of 9 s, which is now in the live captions and the transcript. The limit was chosen on these same cases.

**Open:** those, in which the two voices rise and fall together. An attempt at a stricter limit failed: 2.7 dB left out 7, but missed 29 of 490 true copies, whose words are then shown twice unless they are recognised alike. Three other measures of the balance did no better.

Comparing the words too also failed (commit 978a216, reverted). A phrase that was a copy by its sound was recognised all the same, and left out
only if some share of its words had been shown for that moment. It was tried once, in 24 new simulated rooms with three LibriSpeech readers, each 0.4 to 0.9 m from a bare
microphone (RT60 0.3 to 0.6 s). Of 144 phrases of up to 6 s, 96 were spoken two at once. A right word is one that the recogniser also gave for the dry speech, of 2,191.
A phrase is lost if under 30% of its words are shown, whatever the cause, so that counts garbled ones too.

| Share that makes a copy | Transcript: right words | other words | lost phrases | Live: right words | other words | lost phrases |
|---|--:|--:|--:|--:|--:|--:|
| Sound alone, as shipped | 1,364 | 529 | 32 | 1,287 | 563 | 34 |
| 15% | 1,403 | 605 | 28 | 1,268 | 567 | 37 |
| 30% | 1,451 | 764 | 22 | 1,343 | 770 | 29 |
| 50% | 1,471 | 927 | 20 | 1,426 | 958 | 23 |

Each right word that came back brought two to four wrong or repeated ones, and 2.2 times as much sound had to be recognised, just when captions are catching up.
The likely reason is that a far microphone's copy is garbled, so its words match no better than a second talker's do.

**Test.** `tests/client/test_unjudged_sound.py::test_two_people_who_spoke_at_once_are_both_captioned_though_each_microphone_hears_both`. Its case with more crosstalk is the expected failure.

**Cost.** Of 490 true copies 17 are not known by their sound, where 3 were. In H1's outage the live captions now have two garbled repeats from far microphones, under "Someone". The transcript has none.
