# W50: A stream born of one word was given to the next stranger

State: fixed

Found by: not recorded; it showed while A7's misses were traced.

**How it showed.** In two panels of ten rooms, a stream that had carried only a few words of one person went to another, and missed 8 and 16 frames of their first turn.

**Cause.** The voice's score grows with shortness. It was fitted on a turn against a whole voiceprint, and for two short ones it was far too high: the median for two strangers' first words was e^2 in favour of one person.

**Fix.** A term for both being short, fitted on 35,000 pairs from those rooms. It lowers the logistic loss from 0.27 to 0.22, and hardly touches a whole voiceprint.

**Test.** `tests/dsp/test_talkers.py::test_the_first_words_of_two_strangers_are_not_taken_for_one_voice`

**Cost.** None was seen. [The paired rooms](../fixes.md#the-second-batch) have the figures.
