# M53: Hours that only the dates had ended destroyed what was said next

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 467 of [the stories](../life.md). In an open meeting the power failed, and every clock came back an hour ahead. The meeting closed by itself, the gateway missed that, and the 17 frames that it saved next were erased.

**Cause.** The proxy doubted a meeting's hours only if it had seen the room's clock step against its own.

**Fix.** It trusts them only if it has run since the opening. Otherwise what is saved after such a close is withheld, and in doubt.

**Test.** `tests/proxy/test_old_folders.py::test_hours_that_end_early_because_every_clock_was_set_on_in_a_restart_destroy_nothing`.

**Cost.** After a restart, sound from after the hours can need a verdict.
