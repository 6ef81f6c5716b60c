# O310: A run that ended just after a long outage stopped before its streams had ended

State: fixed

Found by: an attack on the fix of [O221](O221-a-run-that-ends-just-after-a-long-outage.md), as N480.

**How it showed.** Every node rebooted, the gateway was off for 161 s, and `micmesh run` ended 6 s after it was back. Three streams had no `end`, 102 frames had no `saved`, and `micmesh check` failed.

**Cause.** O221's fix let a gateway go on fetching a far past for a time that suited the explorer, which waits 25 s. Other runs wait 10 s.

**Fix.** Whoever closes a gateway says how long such a past may take. Only the explorer gives it more than other streams have. No run waits longer than it did. The first case was played again with real processes, and its check passes.

**Test.** `tests/gateway/test_owed_sound.py::test_a_gateway_that_must_exit_while_it_fetches_a_far_past_ends_its_streams_before_the_run_stops`.

**Cost.** Such a run has less of the outage's sound, which is O221's open part.
