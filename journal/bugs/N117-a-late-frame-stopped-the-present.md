# N117: One late frame stopped all live sound while an erasure waited for the archive

State: fixed

Found by: a tester of N61's fix

**How it showed.** The archive was down, the gateway's radio was out for 13 s, and a talker was erased meanwhile. Connected clients then got no frame of anybody until the archive was back, 40 s later.

**Cause.** [N61](N61-erased-in-an-outage.md)'s fix held a client's whole feed behind any late frame that a search covers, and a search needs the archive.

**Fix.** A live client gets a `gap` for such a frame at once, and the present goes on.

**Test.** The end of `tests/proxy/test_old_folders.py::test_no_client_hears_a_talker_who_was_erased_in_an_outage_as_the_gateway_catches_up`.

**Cost.** That gap says `deleted`, also for others' speech that the search then spares. A live client, and so the captions, lacks the outage up to the order. History has what was spared.
