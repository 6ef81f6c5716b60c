# QO9: The proxy's children could not use some certificates that it had kept

State: fixed

Found by: a tester of [the fix of QO6](../breaking-the-testers-fixes.md), which had caused it. No release had it.

**How it showed.** The file of `--tls-key` began with a byte order mark, as some editors write it, or that of `--tls-cert` also held an earlier key. The proxy started, but its copier and its attendees' server failed at each start, so nobody was served. Both pairs worked at ec6774fb.

**Cause.** `LastGoodPair` checked the two files, and then kept them joined into one. OpenSSL takes the first key of a file, and skips that mark only where a file begins.

**Fix.** It keeps only the first file's certificates, and the second's key.

**Test.** `tests/proxy/test_monitoring_and_renewal.py::test_a_child_can_use_any_two_files_that_its_parent_can`.
