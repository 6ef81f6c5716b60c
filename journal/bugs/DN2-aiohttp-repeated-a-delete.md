# DN2: The client said that nothing was done, of a deletion that was

State: fixed

Found by: a tester of the design and its libraries

**How it showed.** A deletion's answer was lost. The client raised a plain error, or said that there was no such meeting, and the meeting was
destroyed.

**Cause.** aiohttp sends a PUT or a DELETE again after a reset, and reports only on that second try.

**Fix.** `http_sessions.py` makes the client's and the proxy's sessions, and those repeat no change. The client then says that the order may stand,
and so does the proxy for what it relays. The proxy itself repeats an exchange of facts once.

**Test.** `tests/test_http_sessions.py`.

**Cost.** A change of nodes that meets a kept connection which has just ended gets 503 with `may_stand`.
