# WK1: Sound from after a missed mute stays if its gateway dies first

State: open

Found by: a reader of the journal and the documents, and then shown on real processes

**How it showed.** 210 frames stayed in the archive. Nobody is served them, but they wait for a person, who can keep them.

**Cause.** Only a take's own gateway erases for a stop, since only it knows whether another proxy showed the room as listening.

**Next fix.** Not tried. Each proxy could note in the ledger that it has shown an order as listening. A successor whose clock is in step could then
erase, if only the stop's own giver had.

**Test.** `tests/life/test_told.py::test_a_missed_mute_is_erased_though_its_gateway_has_died`. It is a strict expected failure.
