# M11: Of over 100 spans to withhold, the oldest were served

State: fixed

Found by: [an attack on the fixes](../attacks.md#destroying-saved-sound) of erasing and expiry.

**How it showed.** One machine was off until 105 meetings had expired by the date. The gateway served the first five. A machine that is off at night
comes to have that many.

**Cause.** The proxy sent only the last 100 spans, which was meant for those that the archive also tells the gateway of.

**Fix.** It sends all that have no tombstone, in as many requests as that takes.

**Test.** `tests/proxy/test_destroying.py::test_every_overdue_meeting_is_withheld_however_many_there_are`

**Cost.** One more request a second for each 100 such spans. It was not measured.
