# N117: One late frame stopped all live sound while an erasure waited for the archive

State: partly fixed

Found by: a tester of N61's fix

**How it showed.** The archive was down, the gateway's radio was out for 13 s, and a talker was erased meanwhile. Connected clients then got no frame of anybody until the archive was back, 40 s later.

**Cause.** [N61](N61-erased-in-an-outage.md)'s fix held a client's whole feed behind any late frame that a search covers, and a search needs the archive.

**Fix.** A live client gets a `gap` for such a frame at once, and the present goes on.

**Test.** The end of `tests/proxy/test_old_folders.py::test_no_client_hears_a_talker_who_was_erased_in_an_outage_as_the_gateway_catches_up`.

**Cost.** That gap says `deleted`, also for others' speech that the search then spares. A live client, and so the captions, lacks the outage up to the order. History has what was spared.

**What remains.** That gap is a wrong answer, and the frame's `saved` follows it. [The check of the promises](../promise-checks.md) met it on seed 870002, in 93 frames that the archive keeps. The fix stays, since an erased talker
was heard before N61's fix, and all live sound stopped before this one. A fix is left to try: hold back only the late streams until the search ends, and let the present ones go on.
`test_no_client_is_told_that_a_late_frame_is_deleted_before_the_search_has_said_so` is expected to fail.
