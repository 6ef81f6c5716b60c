# QO5: A proxy that was cut off from the archive said that all was well

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** The gateway reached the archive, and the proxy did not. A meeting was 390 s past its retention, and exports got 503. There was no alarm, and the proxy logged nothing.

**Cause.** Every alarm about the archive's servers came from the gateway, and the custodian passed over the failure of an expiry.

**Fix.** The proxy raises `archive_down` for a room once its own requests have failed for 30 s. An expiry that fails is logged, and after five minutes raises `erasure_held`, as an erasure does.

**Test.** `tests/proxy/test_without_the_archive.py`: the first two tests.
