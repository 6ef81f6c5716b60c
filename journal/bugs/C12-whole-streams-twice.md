# C12: The Python client got whole streams twice

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** `Client.events` repeated up to 2,321 frames after many takeovers.

**Cause.** It counted streams with no frames among the 32 that it names. The gateway took a client that named fewer for one that had forgotten none.

**Fix.** Only named streams count, each once, and the client says that it has forgotten some (`forgot=`).

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_is_sent_no_frame_twice_once_it_has_begun_to_forget_streams`

**Cost.** None.
