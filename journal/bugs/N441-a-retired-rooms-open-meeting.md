# N441: A meeting that is open when its room is retired never expires

State: partly fixed

Found by: a tester of an operator's ordinary steps.

**How it showed.** The proxy was started again without a room whose meeting was open. Its 347 frames were still in the archive after its hours and its retention, and nothing said so.

**Cause.** A meeting is closed by its room's clock, which only the gateway tells. The proxy listed only the rooms on its command line.

**Fix.** Such a room stays listed, with `gateway_down` and what to do, from the proxy's start. So does one with a doubt or an erasure that is held up.

**Open:** the sound stays until the room is put back. An attempt failed: the proxy closed the meeting by its own clock. It then expired, but nothing was destroyed, since no tombstone is made from a guessed time.
That rule stays: the room may have gone on under another proxy, whose meetings such a tombstone could take.

**Test.** `tests/proxy/test_retired_rooms.py::test_a_retired_room_has_an_alarm_while_its_meeting_is_open_or_in_doubt`. The expected failure is `::test_a_meeting_that_is_open_when_its_room_is_retired_expires`.

**Cost.** None.
