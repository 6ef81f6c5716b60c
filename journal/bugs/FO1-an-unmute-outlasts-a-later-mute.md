# FO1: An unmute that waits undoes a later, confirmed mute

State: fixed

Found by: a tester of the change to who may take an order

**How it showed.** On real processes, a muted room got an unmute, and then a mute, which was confirmed. The room then listened (P59, P116).
With the proxy paused for 4 s and an operator's token, that showed in 6 of 8 tries, and not with the venue's secret.
With one archive server paused and the mute at the other proxy, it showed in 4 of 8, and not with no pause. Neither showed at 7da82d50, in 4 tries each.

**Cause.** The unmute waits in `Admission._require_checked`, which a mute passes, and `MeetingApi._unmute` looks only for stops from after that.
It also waits for the archive in `holders.catch_up`, and counts only stops that its own proxy has given.

**Fix.** Note a start's arrival before any wait. After the last wait, ask the gateway again, and refuse if any person's stop is younger than the request.

**Test.** `tests/life/test_told_again.py::test_an_unmute_that_waits_for_the_archive_does_not_undo_a_later_mute_at_another_proxy`.
