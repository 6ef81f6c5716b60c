# N160: A replaced proxy that adopted its replacement's open meeting destroyed the rest of it

State: fixed

Found by: a tester of N115's fix, with real processes.

**How it showed.** A proxy lost its gateway, but not the archive, and was replaced. It closed its own meeting while the next one ran. Of that one's 1,208 saved frames, it erased 634 as a missed stop.

**Cause.** It adopted the register's open meeting, and gave it the present as its end. That end then stood in place of the span that [N115](N115-hours-that-ran-out-at-a-replaced-proxy.md) gives an open meeting.

**Fix.** For an erasure, a meeting that was adopted while it was open lasts until its registered close, the next opening or the present.

**Test.** `tests/proxy/test_old_folders.py::test_a_replaced_proxy_that_reaches_only_the_archive_destroys_no_later_meeting`, its first case.

**Cost.** None.
