# R92: A client that resumes during an erasure's search misses some `saved`

State: fixed

Found by: [the check of the promises](../promise-checks.md#seed-910002-at-e52198d8).

**How it showed.** The archive was away, a talker was erased, and the gateway restarted. A client resumed with `from=` alone. For the last 22 frames that it had heard of each stream, it got neither a `saved` nor a gap. The archive has those frames.
A scripted room shows the same, also after the search has spared them. A client that gives `saved=`, as the Python client does, gets them there.

**Cause.** A search was judged in two places, by two rules. The gateway's memory keeps a searched frame and its `saved`, and the door decides for each client. The archive's pages had a gap in place of both.
This client does not say which `saved` it has, so it was owed some that only the archive had, and the later ones waited their turn behind those. The end of a search was no reason to read the archive again, which then happened only every 20 s.
In the check the search never ended, and at the close the gateway passed over those `saved` in silence.

**Fix.** Only the door judges a search. A gateway reads searched frames from the archive as its memory has them (`pages_for_a_gateway`), so a client that has a frame gets its `saved` at once, whether or not the search ends.
The feed and the door each lost their case for the archive's `unsure` gaps. Other readers of the archive still get gaps.

**Test.** `tests/gateway/test_door.py::test_a_client_that_resumes_by_its_frames_alone_gets_their_saved_though_they_were_searched`, with no search, one that ends, and one that never does.
