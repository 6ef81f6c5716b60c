# WK33: A talker whose stream was in doubt could be heard in the others

State: fixed

Also: WK50

Found by: a reader of the journal and the documents

**How it showed.** On virtual time, a talker spoke on both sides of a mute, and the erasure named only the first stream. The second was withheld, but a client that asked for the past got the other talkers' frames of those moments.

**Cause.** A `Suspect` withholds only that plan id's streams, though every microphone hears everyone.

**Fix.** Before the search releases the meeting's past, the moments in which such a stream has speech are withheld in every stream (`proxy/meetings/overheard.py`). They belong to that stream's doubt, so one verdict settles both.
Nameless streams are left out: nothing shows them to be the erased talker's. So is a stream that is first suspected after the search.

The manual says that nobody can read erased sound once the order is answered. WK50 listed the exceptions: this, [WK8](WK8-a-revoked-token-at-another-proxy.md), and [Y10](Y10-erased-sound-was-fetched.md), which has its own page.

**Cost.** Such an erasure reads those takes twice. **Format:** `Withhold.only` may be `+PLAN-*`. An older gateway takes that for no stream.

**Test.** `tests/proxy/test_named_streams.py::test_while_a_stream_is_in_doubt_its_speech_is_withheld_in_the_others_too`.
