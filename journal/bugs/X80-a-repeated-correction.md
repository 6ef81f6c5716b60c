# X80: A repeated correction replaces a later one

State: fixed

Found by: [the check of the promises](../promise-checks.md#the-checks-of-04), in a venue with no fault.

**How it showed.** A line was corrected twice, and both were confirmed. The first request then came again with its `Idempotency-Key`, as when a proxy that had hung with it goes on. Both proxies gave the first text from then on.

**Cause.** Correcting a line ignores the key, and numbers each request as the newest version.

**Fix.** The key is noted in the meeting's document, as for titles and names. A repeat is answered with the line as it stands.

**Test.** `tests/proxy/test_repeated_corrections.py::test_a_repeated_correction_does_not_replace_a_later_one`
