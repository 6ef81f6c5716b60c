# TP4: Replacing the servers lost a room that was off their list

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A room was taken off `--rooms`, and the servers were replaced in turn. Its sound was gone.

**Cause.** A new server had no account for it, so nothing could refill it, and no other room's `verify` missed it.

**Fix.** Whoever lists the rooms tells a server of those that it lacks, and it opens accounts that take no gateway. `verify` of any room fails while a server lacks a day of another's, and names the `scrub` that mends it.

**Cost.** `verify` asks for each other room's days.

**Test.** `tests/archive/test_dropped_rooms.py`
