# N47: `meeting settle --erase` said that it could not reach micmesh, while it destroyed the sound

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** A verdict on a stream of three minutes exited with 2 after 5 s, and 4,613 frames were destroyed all the same. And `meeting delete` told the operator to follow the sweep with `show`, which answered 404 at once.

**Cause.** The client gave a verdict the time of a plain request. A deleted meeting was found by nothing.

**Fix.** A verdict may take any time. `show` finds a deleted meeting, with no title or talkers, until its erasures are done.

**Test.** `tests/proxy/test_meetings.py::test_a_verdict_may_take_longer_than_a_plain_request`, and the test before it

**Cost.** None.
