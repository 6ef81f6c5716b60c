# R92: A client that resumes during an erasure's search misses some `saved`

State: open

Found by: [the check of the promises](../promise-checks.md#seed-910002-at-e52198d8).

**How it showed.** The archive was away, a talker was erased, and the gateway restarted. A client resumed with `from=` alone. For the last 22 frames that it had heard of each stream, it got neither a `saved` nor a gap. The archive has those frames.
A scripted room shows the same, also after the search has spared them. A client that gives `saved=`, as the Python client does, gets them there.

**Cause.** Not traced. It was not tried at 419c8d74.

**Test.** `tests/gateway/test_door.py::test_a_client_that_resumes_by_its_frames_alone_gets_their_saved_though_they_were_searched` is expected to fail. Its control, with no erasure, passes.
