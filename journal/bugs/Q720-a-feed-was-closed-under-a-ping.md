# Q720: A client lost the end of a feed when it answered a ping

State: fixed

Found by: a test of the proxy's TLS, which failed in 2 of 48 runs.

**How it showed.** An aiohttp client raised an error at a ping, and never got the frames behind it.

**Cause.** The gateway closed its connection without waiting for the client's own close, as aiohttp does while another task reads.

**Fix.** At the end of a feed it stops that task first, and so waits up to 1 s. A client that is further behind must still resume.

**Test.** `tests/gateway/test_live_api.py::test_a_client_that_is_behind_at_the_end_of_a_feed_can_still_answer_its_pings`.
