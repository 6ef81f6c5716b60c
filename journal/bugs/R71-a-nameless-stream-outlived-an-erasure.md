# R71: An erased talker's speech from a jam stayed in a nameless stream

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#speech-that-is-owed-jams-mutes-and-earlier-meetings) of owed speech.

**How it showed.** By reading, and then in a test. After a talker's erasure, a stream that the gateway had made [for speech in a jam](X21-nobody-is-found-in-a-jam.md) could still be heard, though it might be theirs.

**Cause.** Nobody judges such a stream's voice, so no link ever names it.

**Fix.** An erasure withholds every such stream of its span, unless staff have named it. It is in doubt, and a person decides.

At first, one that reached the archive only after the search was not seen. The proxy now looks for such streams in the archive's summary every 10 s, until a week after the meeting's close.
The test has a scripted gateway; whether a real one publishes such a stream so late was not played.

**Test.** `tests/proxy/test_destroying.py::test_a_nameless_stream_from_a_jam_is_withheld_when_a_talker_is_erased`,
`tests/proxy/test_destroying.py::test_a_nameless_stream_that_is_published_after_a_talkers_erasure_is_withheld`.

**Cost.** Other people's speech from a jam is withheld too, until that is settled. A late stream can be heard for up to 10 s before it is withheld.
