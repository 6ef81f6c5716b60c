# N60: A restarted proxy forgot that it had only reckoned a stop's time, and destroyed the sound before it

State: fixed

Found by: a tester of the fixes of M54 and M70.

**How it showed.** With real processes, in [M54](M54-a-stop-by-a-clock-that-had-stepped.md)'s story, the proxy restarted before a gateway had answered. All 597 frames from before the close were erased, with no alarm.
With a step of a day, a deletion was answered with 200 and took nothing.

**Cause.** The time of the last answer was only in memory.

**Fix.** A meeting's file has it, from a mute or a close until the next answer. A restarted proxy erases no span in which a later term has sound. It cannot measure a step either,
so if the first gateway to answer has not led since then, what follows the stop is in doubt.

**Test.** `tests/proxy/test_old_folders.py::test_a_proxy_that_restarts_remembers_that_it_only_reckoned_the_time_of_a_stop` and `test_a_restarted_proxy_calls_no_deletion_done_whose_close_it_only_reckoned`.

**Cost.** **Format:** a meeting's file has `answered_at`. If both the proxy and the gateway restart before a stop has reached the gateway, sound from after it may need a verdict.
