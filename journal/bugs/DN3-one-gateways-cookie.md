# DN3: One gateway's cookie shut the proxy out of the others

State: fixed

Found by: a tester of the design and its libraries

**How it showed.** A gateway set a cookie with 65 ampersands. The proxy could open no new connection to another room's gateway.

**Cause.** All rooms shared aiohttp's cookie jar, and a server counted ampersands in the whole head.

**Fix.** No session has a jar, and only the request's target is counted.

**Test.** `tests/test_http_sessions.py`.

**Cost.** None.
