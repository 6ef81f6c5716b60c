# DN7: A reset leaves a traceback in the gateway's log

State: open

Also: VE6

Found by: a run of the whole venue, and a tester of the design and its libraries

**How it showed.** When a client resets, the log can say "client failed", with "aclose(): asynchronous generator is already running". When an archive server resets, NATS's read loop can die with a `RuntimeError`. Neither leaves anything dead: after each of 300 resets the connection worked within 0.7 s.

**Cause.** A write fails, and the feed's `_with_empty_runs` waits in its `finally`. aiohttp cancels the handler, which ends that wait, so `aclosing` meets a running generator. And nats-py's `_close` flushes to a transport that uvloop has closed.

**Left to try.** Close a generator only from the task that steps it, also in `_together`. Have `PatientClient._close` drop its pending bytes if the transport is closing.

**Test.** `tests/gateway/test_open_bugs_of_the_process.py::test_a_feed_that_is_cancelled_while_it_closes_raises_no_error` is an expected failure. NATS's error is a race, and has no test.
