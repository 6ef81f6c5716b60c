# US4: A link that was asked for 30 days lasts 12 hours, with no word

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** The owner's token of the venue's manual lasts 12 hours. Every link, screen and poster ends with it. `meeting share --days 30` and `token --hours 8000` gave half a day, and exited with 0.

**Cause.** `micmesh token` defaults to 12 hours for an owner too, and no link outlives its maker.

**Left to try.** The manual's command gives `--hours`. Any answer that grants less time than was asked for says so.

**Test.** `tests/test_open_bugs_of_commands.py::test_the_manuals_owner_can_give_a_link_for_30_days` is an expected failure.
