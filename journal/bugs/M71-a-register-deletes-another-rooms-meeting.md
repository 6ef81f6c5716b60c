# M71: One room's register deleted a meeting of another room

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#counted-time-and-the-register) of expiry and restores.

**How it showed.** In attacking Q30's fix. A stolen gateway can write its own room's register. An entry there with the id of another room's meeting, marked as deleted, made the proxy erase that meeting.

**Cause.** The proxy looked an entry's meeting up among those of all rooms.

**Fix.** It skips an entry whose meeting is another room's.

**Test.** `tests/proxy/test_old_folders.py::test_one_rooms_register_orders_nothing_in_another_room`.

**Cost.** None.
