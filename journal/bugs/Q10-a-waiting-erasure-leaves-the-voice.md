# Q10: While an erasure waits, the voice is still in the others' streams

State: open

**How it showed.** In [the seeded stories](../life.md), erasing a talker was answered with 503, since saving was behind. A client that asked for
history got a gap for the talker's own streams, and the other streams of the same moments. Exports, clips and transcripts wait.

**Cause.** The moments are found in the archive, and until then only the talker's own streams are withheld.

**Fix.** None was tried. Withholding the whole meeting would tell clients that sound is `deleted` which then stays, and they do not ask
again. What is left to try is for the gateway to find the moments itself, in the frames that it is about to send.

**Test.** `tests/proxy/test_old_folders.py::test_while_an_erasure_waits_no_client_hears_the_talker_in_anothers_stream`, which is expected to fail.

**Cost.** None so far.
