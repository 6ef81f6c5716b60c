# M72: The room's count leapt when a server came back, and dates then destroyed new sound

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#counted-time-and-the-register) of expiry and restores.

**How it showed.** In attacking the count. One server had been off for two days, another was wiped, and the third was silent. A new gateway stored a meeting, to be kept for a day.
The third came back. With every date wrong, then or afterwards, all 300 frames were destroyed within a minute.

**Cause.** Only the silent server had the count. So the new sound got one that was two days old.

**Fix.** While a silent server may have more, the rules note the counts that are being given out. Whoever finds a server that was left so, and a count beyond those, notes a leap.
Segments with those counts then count as stored at the leap.

**Test.** `tests/archive/test_wrong_clocks.py::test_the_count_does_not_leap_over_what_was_stored_while_the_only_server_that_had_it_was_silent`.

**Cost.** The rules have `guessed` and `leaps`. A server that fails within a minute of such a time, and comes back later, looks like a leap. What was stored in that time then
counts from its return, and later sound expires no sooner. It is withheld meanwhile, with the alarm.
