# N242: `archive scrub` of two servers made them vouch for the third

State: fixed

Found by: a tester of the operator's commands.

**How it showed.** One server had lagged, one had a new disk, and the third was off. After a scrub that named only the two, an export from all three said `whole`, with 7 s of 27.

**Cause.** Servers were marked sure once all that had been named were alike.

**Fix.** Only three servers make each other sure, whoever compares them. A command that is given fewer still says that its answer is only of those.

**Test.** `tests/archive/test_honest_commands.py::test_scrubbing_two_servers_does_not_make_them_vouch_for_the_third`.

**Cost.** None.
