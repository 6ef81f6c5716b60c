# N461: A meeting that was opened before the gateway was on could not be deleted whole

State: fixed

Found by: a tester of N351's fix, with real processes.

**How it showed.** As in [N350](N350-a-false-doubt-in-the-first-meeting.md), but the gateway too was still off. The deletion got 409, and the meeting's first 5 s were in doubt.

**Cause.** The proxy kept its own revisions only in a meeting's file. With none, it took its orders of the day before for another proxy's.

**Fix.** It keeps those of such a room in `revisions.json`.

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_meeting_that_is_opened_before_the_gateway_is_on_is_deleted_with_no_doubt`.

**Cost.** **Format:** that file is new. If the folder is lost, the doubt remains, and rightly.
