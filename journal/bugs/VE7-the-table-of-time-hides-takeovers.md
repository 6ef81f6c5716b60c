# VE7: `benchmarks.time_spent` hides a takeover's late frames

State: fixed

Found by: a run of the whole venue

**How it showed.** It gave one room 2 late frames, which had 35 at one takeover alone. It also divides by zero on a machine with no room, and counts a room twice if its twin is elsewhere.

**Cause.** `frames` leaves out every stream's first 40 frames, a successor's too.

**Fix.** It leaves out only what the checker calls backfill, of which a successor has none. A room is counted where its nodes are, and a leader apart from its twin.
It also prints lateness by the five seconds. Its late shares now include a stream's first live frames, so they are a little higher than in older tables.

**Test.** `tests/lab/test_time_spent.py`.
