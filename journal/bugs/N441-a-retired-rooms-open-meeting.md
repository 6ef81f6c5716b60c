# N441: A meeting that is open when its room is retired never expires

State: fixed

Found by: a tester of an operator's ordinary steps.

**How it showed.** The proxy was started again without a room whose meeting was open. Its 347 frames were still in the archive after its hours and its retention, and nothing said so.

**Cause.** A meeting is closed by its room's clock, which only the gateway tells. The proxy listed only the rooms on its command line.

**Fix.** [Orders as facts](../orders.md). Hours and retention go by ages, which a proxy counts with no gateway. The room stays listed meanwhile, with `gateway_down`.

**Test.** `tests/proxy/test_retired_rooms.py::test_a_meeting_that_is_open_when_its_room_is_retired_expires`, and the one after it.

**Cost.** Format 3.
