# M12: An upgrade expired the meetings of a room whose clock had been behind

State: fixed

Found by: [an attack on the fixes](../attacks.md#destroying-saved-sound) of erasing and expiry.

**How it showed.** A gateway's clock was a year behind under 0b20f5c. The new proxy deleted a meeting that had closed seconds before.

**Cause.** An older file's `closed_at`, which is by the room's clock, stood in for both the proxy's and the servers' clock at the close.

**Fix.** The date of the file stands in for the servers'. If only `closed_at` says that it has expired, that raises the alarm.

**Test.** `tests/proxy/test_destroying.py::test_an_upgrade_expires_no_meeting_of_a_room_whose_clock_was_behind`

**Cost.** An older file that was changed or copied after the close expires that much later, unless a person answers the alarm. Meanwhile it can be read.
