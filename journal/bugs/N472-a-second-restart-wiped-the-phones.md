# N472: After a restart with the archive away, the next restart wiped the phones' lines

State: fixed

Found by: a tester of N224's fix, in Chromium.

**How it showed.** The proxy restarted while the archive was away, and later again with all well. Every line left the open pages.

**Cause.** The edition stayed random if there was any line by the time that the archive answered.

**Fix.** It becomes the hash then too, while the board has no more lines than a reset sends again.

**Test.** `tests/proxy/test_attendee.py::test_a_proxy_that_captioned_before_the_archive_answered_then_has_the_edition_that_the_next_will_have`.

**Cost.** If over 200 lines came in that outage, the pages keep them for now, and drop them at the next restart.
