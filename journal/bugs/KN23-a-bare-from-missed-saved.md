# KN23: A client that resumed with `from=` alone missed a dead gateway's `saved`

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seed 960101.

**How it showed.** Two clients had just been sent a dead gateway's frames, and lost their connections before the `saved`. They never got 21 and 1 of them.

**Cause.** The gateway took a `saved` as had if the archive had its frame 2 s before the client's last frame. But the archive files a frame by when it was published, however much later it was saved.

**Fix.** A `saved` may come twice. So where the gateway's memory cannot tell, it sends again those of the five minutes before. An earlier gateway's come beside the live sound.

**Cost.** Such a resume reads five minutes of history. Clients that give `saved=`, as the Python client does, cost nothing more.

**Test.** `tests/gateway/test_receipts.py::test_a_client_that_names_only_frames_is_sent_a_dead_gateways_saved_again`.
