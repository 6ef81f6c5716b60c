# N449: A room that was ahead was not mended by staying idle, as the documents said

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** A room that was 20 s ahead idled for 60 s with its clock mended. After a restart it was still 20 s ahead.

**Cause.** An idle gateway goes on announcing its time, and no successor goes back before that.

**Fix.** The documents now say that the gateways must be off for that long.

**Test.** None, since only the documents changed. The finder's control does just that, and mends the room.

**Cost.** None.
