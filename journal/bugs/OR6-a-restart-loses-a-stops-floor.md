# OR6: A stop at a cut-off proxy that then restarts withholds sound from before it

State: open

Found by: [the seeded stories with the real client](../who-may-take-an-order.md)

**How it showed.** Seeds 770155, 770185 and 770403 of `--answers --redundant` ended with 28 to 140 frames withheld, from times when the room was
to listen. Nothing was destroyed. In each, a cut-off proxy kept a stop, and restarted. Only the second was reduced to a test.

**Cause.** From reading: only a stop's giver knows its exact age, and so can write its floor. After a restart nobody can, and a stop with no floor withholds the whole take.

**Next fix.** Not tried. Keep the machine's boot id and monotonic time with the stop, so that a restart of the process alone loses nothing.

**Test.** `tests/life/test_told.py::test_a_stop_at_a_cut_off_proxy_that_restarts_withholds_nothing_from_before_it`, a strict expected failure.
