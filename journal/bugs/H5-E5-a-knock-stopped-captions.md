# H5, E5: One knock took a talker out of the captions for minutes

State: partly fixed

**How it showed.** After a tap on a microphone, its talker had no captions for up to five minutes, and their output was 25 dB down.

**Cause.** `PhraseCutter` and `Leveller` took the loudest sound for the talker's level, and forgot it very slowly.

**Fix.** Once a talker's level is known, a short sound hardly raises it. Both forget a level that 5 s of speech has not come near. The cutter that `wer` uses is unchanged.
**Open:** after a long howl, or a knock in a talker's first phrase, about 5 s of quiet speech still get no captions.
Left to try: when a level is forgotten, cut those 5 s again.

**Test.** `tests/client/test_knocks.py`.
The expected failure is `tests/client/test_knocks.py::test_the_words_just_after_a_loud_noise_have_captions`.

**Cost.** [The paired rooms](../fixes.md) have the word errors.
