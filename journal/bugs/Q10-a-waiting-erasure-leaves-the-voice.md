# Q10: While an erasure waits, the voice is still in the others' streams

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In [the seeded stories](../life.md), erasing a talker was answered with 503, since saving was behind. A client that asked for
history got a gap for the talker's own streams, and the other streams of the same moments. Exports, clips and transcripts wait.

**Cause.** The moments are found in the archive, and until then only the talker's own streams are withheld.

**Fix.** The proxy tells the gateway which spans are being searched. A client that is about to be sent a frame of such a span, other than live, waits until the moments
are known, and then gets gaps for just those. So nobody is told that sound is `deleted` which then stays.

**Test.** `tests/proxy/test_old_folders.py::test_while_an_erasure_waits_no_client_hears_the_talker_in_anothers_stream`.

**Cost.** That client gets nothing, not even the present, until the search ends, which needs the archive. A live client waits too if keepers hand over frames of that span.
The gateway has one more endpoint.
