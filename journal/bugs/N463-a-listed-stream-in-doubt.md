# N463: A blind span forgot a stream that its meeting had listed

State: fixed

Found by: a tester of N351's fix, with real processes.

**How it showed.** The standby was off, and the leader was cut off and then restarted, with a mute and an unmute meanwhile. The meeting's deletion got 409, and 10 s of its own stream were in doubt.

**Cause.** The span took each talker's last two streams only when the new leader had led for 5 s, and by then those were that leader's.

**Fix.** The proxy notes them at the last answer before the silence. A span with no such stream waits for a fetch too (O207).

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_listed_stream_stays_the_meetings_own_however_many_the_next_gateway_adds`.

**Cost.** None.
