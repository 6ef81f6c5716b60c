# YP6: The host emptied unplugged keepers that had the only copy

State: fixed

Found by: a tester of the fix of XO1, on real processes

**How it showed.** The archive hung, the host was killed and lost its journal, and two keepers were plugged in 45 s late. 303 to 429 live frames were lost, in 3 of 3 runs, and none without that fix.

**Cause.** XO1's fix also emptied a member's folder once the gateway said that the archive lacked nothing. A gateway with no journal does not know what absent keepers have.

**Fix.** That part is undone. Only a revoked node's folder is emptied.

**Cost.** An unplugged microphone keeps up to three minutes of a deleted meeting until it is plugged in or revoked.

**Test.** `tests/field/test_leftovers.py::test_a_revoked_node_keeps_no_sound_whether_it_runs_or_not_and_a_member_keeps_all`
