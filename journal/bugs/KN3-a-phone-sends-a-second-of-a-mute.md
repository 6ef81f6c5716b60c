# KN3: A phone that misses a mute sends a second of it

State: fixed

Also: WK56

Found by: reading the known issues, at 7da82d50

**How it showed.** A device that heard nothing went on sending for a second, as a test asserted. The manual said that a muted phone sends no sound.

**Cause.** An order covered a second after the report that it answered. And a bridge that had hung could answer before it read its node's news.

**Fix.** A device sends only samples from before an answered report. The bridge reads its node's pipe before each answer.

**Cost.** Sound waits for a round trip, and a device reports some 50 times a second: see [the decision](../phones-backlog.md). A device with the old firmware still works, and still sends that second, which the bridge drops.

**Test.** `tests/phones/test_protocol.py`, and `test_no_run_of_outages_mutes_freezes_and_restarts_gets_a_mute_sent`.
