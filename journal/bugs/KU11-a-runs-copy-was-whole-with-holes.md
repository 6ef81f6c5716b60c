# KU11: The export of a run's copy was whole with holes in its room track

State: fixed

Found by: the check of the promises, 17 times.

**How it showed.** Where every node had rebooted, the track lacked 1.4 to 4.5 s, and the export was `whole`.

**Cause.** The copy had no orders, so nothing said when the room had listened, or what was erased.

**Fix.** A run also copies the room's facts, as `archive/ROOM.orders`. Its nodes listen from their boot, so the track is due from its first frame to its last, less what an order hides. An older copy is read as before.

**Test.** `tests/archive/test_against_the_ledger.py`.
