# H5, E5: One knock took a talker out of the captions for minutes

State: fixed

Found by: the review of 0b20f5c, in its parts on talkers and on crashes.

**How it showed.** After a tap on a microphone, its talker had no captions for up to five minutes, and their output was 25 dB down.

**Cause.** `PhraseCutter` and `Leveller` took the loudest sound for the talker's level, and forgot it very slowly.

**Fix.** Once a talker's level is known, a short sound hardly raises it. Both forget a level that 5 s of speech has not come near. A phrase that is over 10 dB louder than the last, or than a quiet talker,
sets no level for the captions, and the pause after it is judged again. So the words just after a noise have captions.
That first made a phrase of the steady noise after any loud one, so such sound must now also stand 6 dB over its last second's quietest. The cutter that `wer` uses is unchanged.

**Test.** `tests/client/test_knocks.py`.

**Cost.** [The paired rooms](../fixes.md) have the word errors of the first form. A loud talker's level is kept only from their second or third phrase; [clocks.md](../clocks.md) has what that does to the cuts.
