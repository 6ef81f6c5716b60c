# H1: What was said in an outage was repeated under other people's names

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** With the gateway away for 35 s, one sentence was in the transcript under three names, and live captions had 89 s of lines.

**Cause.** A frame that no head judged is a bare microphone, but captions and `turns.rttm` took it for its stream's talker. Copies were looked for only
in the last 10 s, and streams catch up one after another.

**Fix.** Such phrases and turns go under "Someone". Transcripts are read in order of capture. In live captions, the first stream that gives words for
a sound claims it, and the others leave it out. A first form claimed a sound before it was recognised, and lost a sentence that a far microphone had garbled.
The same outage now has each sentence once, live and exported, and no name.

**Test.** `tests/client/test_unjudged_sound.py`

**Cost.** A line of captions may have one more item ([the API](../../docs/reference/live-api.md#captions)). A phrase that straddles an outage loses its name. Phrases of anybody's are
recognised one at a time, and the captioner keeps up to 1,024 of their spectrograms.
