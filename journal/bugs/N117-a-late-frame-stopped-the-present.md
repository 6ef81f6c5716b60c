# N117: One late frame stopped all live sound while an erasure waited for the archive

State: fixed

Found by: a tester of N61's fix

**How it showed.** The archive was down, the gateway's radio was out for 13 s, and a talker was erased meanwhile. Connected clients then got no frame of anybody until the archive was back, 40 s later.

**Cause.** [N61](N61-erased-in-an-outage.md)'s fix held a client's whole feed behind any late frame that a search covers, and a search needs the archive.

**Fix.** At first a live client got a `deleted` gap for such a frame at once. That was a wrong answer: [the check of the promises](../promise-checks.md) met 93 frames that the archive keeps, each followed by its `saved`.
Now the client waits while the search can soon end, and then gets just what was spared. If the archive is away, or 15 s have passed since the last such frame, it gets a gap that says `unsure`, no `saved` for it, and the present.

**Test.** `tests/gateway/test_late_frames.py`, and the end of `tests/proxy/test_old_folders.py::test_no_client_hears_a_talker_who_was_erased_in_an_outage_as_the_gateway_catches_up`.

**Cost.** Live sound waits for the search, by at most 15 s more than the catching up takes. After an `unsure` gap, the captions lack the outage up to the order, and history has what was spared. Nothing else could be sent then: a stream is in order, and only the archive knows where the erased voice is.
