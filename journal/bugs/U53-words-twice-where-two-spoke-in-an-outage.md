# U53: Where two spoke at once in an outage, a few words were shown twice

State: fixed

Found by: not recorded.

**How it showed.** The gateway was away for 35 s. One talker began "He thought of that heroic", and a second joined in 2 s later. Both lines, under "Someone", began with those words, live and in the transcript.

**Cause.** A phrase that no head judged is left out where it is the same sound as one that was shown ([H1](H1-outage-words-under-wrong-names.md)). These two microphones had correlation 0.68 at first, and 0.45 as wholes, where 0.5 is needed.

**Fix.** The recognised words are compared too. Three or more in a row are left out if a phrase under "Someone" has shown them for the same moment, within 2.5 s. In four such mixtures the built-in recogniser repeated 4 to 12 words, and 0 to 4 are left,
all of which it had heard differently the second time.
A phrase's lead is also cut where it correlates by 0.7 with one that was shown. Of 40 mixtures in 14 rooms in which a second person joined in, that cut 8 at the right place, and never a word of theirs. At 0.6 it cut 14, and lost words in 2 of 65.

**Test.** `tests/client/test_unjudged_sound.py::test_words_from_before_a_second_person_joined_in_are_not_shown_again_with_theirs`, and `::test_a_second_persons_phrase_begins_where_they_joined_in`

**Cost.** Two people who say the same three words together in an outage have them shown once.
