# N280: A gateway's restart hid that another proxy had held a meeting

State: fixed

Found by: a tester of N163's fix, with real processes.

**How it showed.** As in [N163](N163-hours-that-ran-out-with-no-witness.md), but the gateway restarted before the archive was back. Deleting the first proxy's meeting destroyed all 234 frames of the replacement's.

**Cause.** The gateway noted only an order to listen. The nodes handed it the replacement's close, and the first proxy's close then replaced that.

**Fix.** Until it has listened, a gateway notes and reports the stop that other stations hand it. The archive keeps the last eight such revisions, so that a further restart hides none.

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_gateway_that_has_restarted_still_shows_that_another_proxy_held_a_meeting`.

**Cost.** **Format:** the rule `obeyed` is a list.
