# CN1: The first words of a meeting by phones were in no talker's file

State: fixed

Found by: a tester of the clients.

**How it showed.** A meeting by four phones began with a roll call. The first one or two words were only in `room.flac`, and the export was `whole`.

**Cause.** The bridge puts phones in step by their common sound, so for the first seconds only one is used. The tracker detects nothing in one microphone, and its log marked that time as seen.

**Fix.** The second look already took a lone microphone's loud sound for speech, since nothing can show that it is none. The live tracker's log now does the same, so such a word gets a nameless stream.

**What lost.** Marking a slot with one sketch as unseen also finds the word, by a second look. But a room with one working microphone was then saved over 40 s after its close, and not after 1.2 s.

The first fix asked for a sketch of the window's very last slot. That passed on virtual time, but a phone's comes a slot late, and the tester's script still failed.

**Test.** `tests/gateway/test_first_words_at_one_microphone.py`.

**Cost.** While a room has only one microphone, a door or a cough gets a nameless stream too.
