# M50: A meeting that a wrong date had withheld stayed withheld

State: fixed

Found by: not recorded.

**How it showed.** The date was mended while the proxy was down. The gateway went on sending gaps for the meeting until it restarted.

**Cause.** Only the proxy's memory had what it must release.

**Fix.** The meeting's file says that it is withheld, and a proxy that starts releases whatever of that is no longer so.

**Test.** `tests/proxy/test_destroying.py::test_a_meeting_that_a_wrong_date_withheld_is_served_again_if_the_proxy_restarts_to_mend_it`.

**Cost.** One more write of the file.
