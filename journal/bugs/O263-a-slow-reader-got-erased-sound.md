# O263: A slow reader of history got sound that had been erased, or had expired

State: partly fixed

Found by: two leads in [the attacks](../attacks.md). In one, a client got erased frames up to 7 s after the order.

**How it showed.** In a scripted room, a client that was being sent a page got all the rest of it after an erasure, which breaks P63. One that waited for a search got sound that had expired meanwhile.

**Cause.** A page of 15 s was checked once, and then written for up to 10 s. Expiry was left to the archive, which had been read before.

**Fix.** After any order, the rest of a run is checked again before its next event leaves. What is erased becomes a gap. If some of it has expired or is to be searched, the client is closed with 1013, and resumes.

What had been written before the order still arrived (N471): the buffers hold about 0.5 MB, and a reader of 10 frames a second got erased sound for 23 s after the answer.
So at an order to erase or delete, the proxy now resets each of the room's clients for which it has unsent bytes. In N471's run, both slow readers were then reset 7 s before the answer, and the fast one stayed. None got a destroyed frame after the answer.

**Open.** The buffers are not emptied for a client that goes around the proxy, for an expiry, or for `micmesh archive delete`. Nor can the proxy empty a socket that it had closed before the order. An export that is cut short is not reset, so the kernel still sends its queue: 166 KB in one run. Off Linux it sees a backlog only once the kernel's buffer is full.
A fix is left to try, and was not tried: the gateway could reset its own clients in the same way, and the proxy could pass a reset on.

**Test.** `tests/gateway/test_late_frames.py::test_a_slow_reader_is_sent_no_more_of_a_page_that_is_erased_while_it_is_being_sent` and `test_history_that_expires_while_it_waits_for_a_search_is_not_sent`.
`tests/proxy/test_slow_readers.py` has the reset, with TLS and without.
The expected failure, of a client that goes around the proxy, is `tests/gateway/test_live_api.py::test_a_slow_reader_gets_no_erased_sound_from_the_buffers_on_its_way`.

**Cost.** Such a client reconnects. The proxy does not read what it passes on, so a client that is behind is reset even if it is owed nothing erased.
