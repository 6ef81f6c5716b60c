# VE7: `benchmarks.time_spent` hides a takeover's late frames

State: open

Found by: a run of the whole venue

**How it showed.** It gave one room 2 late frames, which had 35 at one takeover alone. It also divides by zero on a machine with no room, and counts a room twice if its twin is elsewhere.

**Cause.** `frames` leaves out every stream's first 40 frames, a successor's too.

**Left to try.** Leave out only a new talker's backfill, and count each room at its nodes' machine.

**Test.** `tests/test_open_bugs_of_commands.py::test_the_table_of_a_runs_frames_counts_a_takeovers_late_ones` is an expected failure.
