# O263: A slow reader of history got sound that had been erased, or had expired

State: fixed

Found by: two leads in [the attacks](../attacks.md). In one, a client got erased frames up to 7 s after the order.

**How it showed.** In a scripted room, a client that was being sent a page got all the rest of it after an erasure, which breaks P63. One that waited for a search got sound that had expired meanwhile.

**Cause.** A page of 15 s was checked once, and then written for up to 10 s. Expiry was left to the archive, which had been read before.

**Fix.** [Orders as facts](../orders.md). The gateway judges each frame as it writes it, and resets a socket whose unsent bytes hold one that is served no more. The proxy resets its own slow readers at any erasure that it learns of. What has reached a client's own machine cannot be taken back.

**Test.** `tests/gateway/test_live_api.py::test_a_slow_reader_gets_no_erased_sound_from_the_buffers_on_its_way`, and `tests/proxy/test_slow_readers.py`.

**Cost.** Such a client reconnects.
