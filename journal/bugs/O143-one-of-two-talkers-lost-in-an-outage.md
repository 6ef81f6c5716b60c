# O143: Of two people who spoke at once in an outage, one was often not captioned

State: partly fixed

Found by: measuring the cut of [U53](U53-words-twice-where-two-spoke-in-an-outage.md) in rooms.

**How it showed.** In 14 rooms, 138 pairs of phrases were spoken at once, each at least 3 dB ahead at its own microphone. In 63 the second was taken for a copy of the first, and left out of captions and transcript. The sound itself was saved.

**Cause.** Each bare microphone hears both talkers, so their spectrograms correlate by more than the 0.5 that marks a copy ([H1](H1-outage-words-under-wrong-names.md)).

**Fix.** Two bare microphones are copies only if the ratio of their levels also stays within 3 dB rms. Now 17 are left out, and 8 more lose a lead that passes the same test.
H1's own outage had lost a sentence of 9 s, which is now in the live captions and the transcript. The limit was chosen on these same cases.

**Open:** those, in which the two voices rise and fall together. An attempt at a stricter limit failed: 2.7 dB left out 7, but missed 29 of 490 true copies, whose words are then shown twice unless they are recognised alike. Three other measures of the balance did no better.

**Test.** `tests/client/test_unjudged_sound.py::test_two_people_who_spoke_at_once_are_both_captioned_though_each_microphone_hears_both`. Its case with more crosstalk is the expected failure.

**Cost.** Of 490 true copies 17 are not known by their sound, where 3 were. In H1's outage the live captions now have two garbled repeats from far microphones, under "Someone". The transcript has none.
