# QL3: Another room's gateway vouched for a cut-off proxy

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** A proxy and birch's gateway were cut off from aspen's gateway and the archive. 31 s after a deletion and an erasure in aspen, new requests at that proxy still got the erased name, lines, title and words.

**Cause.** The proxy counted as in touch if any room was. That is enough for revocations, which every room has, but not for a room's own orders.

**Fix.** The clearance for each room ([the proxies](../../docs/internals/proxies.md#what-may-leave)) had already ended what the tester saw. A search still listed that room's hits, with no text, and called itself whole, which tells that a word was said. It now leaves such a room out, and is not whole.

**What is left.** `/ping?gateway` still answers for any room. By reading, a page of the cut-off room then stays at that proxy, and is refused there.

**Test.** `tests/proxy/test_searches_that_are_not_whole.py::test_a_search_has_no_hit_in_a_room_whose_erasures_the_proxy_may_have_missed`.
