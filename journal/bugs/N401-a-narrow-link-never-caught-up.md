# N401: Over a narrow link, saving never caught up after an outage

State: fixed

Found by: a tester of the core, with real processes

**How it showed.** At 2 Mbit/s to each server, which is ample for three talkers, saving never resumed after an outage of 20 s.

**Cause.** A request for a backlog had 0.5 MB, which took longer than a server is given to answer. It was sent again as large, for ever.

**Fix.** When a request of over 32 frames fails, the next is half as large, down to 32. Each one that succeeds adds two frames.

**Test.** `tests/gateway/test_catching_up.py::test_a_backlog_is_stored_in_order_however_many_its_streams_and_narrow_the_link`.

**Cost.** A narrow link is tried with too large a request now and then, which costs one timeout. After an ordinary fault, catching up takes a few more requests.
