# O353: After a restart, a blind close does not withhold another proxy's meeting

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Seed 150420, with two proxies. One reached nobody, and muted its meeting. The other opened a new one. The first then closed its own, answered 503, held two more and was restarted.
The 34 frames between its close and its next opening were kept, with no doubt. Nothing was lost.

**Cause.** There are two, and each is enough. `Giver.recall` takes up only a meeting's first stop, which was the mute. And a stop is held against only the four meetings of the highest rank.

**Fix.** A restart recalls the closes too. A stop is also held against the last four crossed orders that it missed.

**Test.** `tests/orders/test_recorder.py::test_a_blind_close_withholds_another_proxys_meeting_after_a_restart`.
