# R71: An erased talker's speech from a jam stayed in a nameless stream

State: partly fixed

Found by: [an independent attack on the fixes](../attacks.md#speech-that-is-owed-jams-mutes-and-earlier-meetings) of owed speech.

**How it showed.** By reading, and then in a test. After a talker's erasure, a stream that the gateway had made [for speech in a jam](X21-nobody-is-found-in-a-jam.md) could still be heard, though it might be theirs.

**Cause.** Nobody judges such a stream's voice, so no link ever names it.

**Fix.** An erasure withholds every such stream of its span, unless staff have named it. It is in doubt, and a person decides.

**Open:** one that reaches the archive only after the search is not seen, and can be heard. The nodes erase the moments that the search found, but not those at which only
another talker's stream was saved. A fix is left to try: watch the erasure's span for new nameless streams, as a deletion's is watched. The test has a scripted gateway;
whether a real one publishes such a stream so late was not played.

**Test.** `tests/proxy/test_destroying.py::test_a_nameless_stream_from_a_jam_is_withheld_when_a_talker_is_erased`.
The expected failure is `tests/proxy/test_destroying.py::test_a_nameless_stream_that_is_published_after_a_talkers_erasure_is_withheld`.

**Cost.** Other people's speech from a jam is withheld too, until that is settled.
