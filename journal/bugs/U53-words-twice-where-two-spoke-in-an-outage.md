# U53: Where two spoke at once in an outage, a few words can be shown twice

State: open

Found by: not recorded.

**How it showed.** The gateway was away for 35 s. One talker began "He thought of that heroic", and a second joined in 2 s later. Both lines, under "Someone", began with those words, live and in the transcript.

**Cause.** A phrase that no head judged is left out where it is the same sound as one that was shown ([H1](H1-outage-words-under-wrong-names.md)). These two microphones had correlation 0.68 at first, and 0.45 as wholes, where 0.5 is needed.

**Fix.** Built: parts of 1.5 s were compared too, and left out at 0.6. That outage then had every word once, but in the test below the second talker lost their first second, which is worse.
Asking each third of a part to match kept that second, and mended nothing. Asking it only of the loud thirds lost the second and mended nothing. Left to try: compare the recognised words, and not the sound.

**Test.** The expected failure `tests/client/test_unjudged_sound.py::test_words_from_before_a_second_person_joined_in_are_not_shown_again_with_theirs`

**Cost.** None.
