# OR6: A stop at a cut-off proxy that then restarts withholds sound from before it

State: fixed

Found by: [the seeded stories with the real client](../who-may-take-an-order.md)

**How it showed.** Seeds 770155, 770185 and 770403 of `--answers --redundant` ended with 28 to 140 frames withheld, from times when the room was
to listen. Nothing was destroyed. In each, a cut-off proxy kept a stop, and restarted. Only the second was reduced to a test.

**Cause.** From reading: only a stop's giver knows its exact age, and so can write its floor. After a restart nobody can, and a stop with no floor withholds the whole take.

**Fix.** The note of a stop's request has the machine's boot id and its monotonic time (`proxy/meetings/stamps.py`). A later process on that boot so knows the exact age, and places the stop as its giver would have.
If the machine itself has rebooted while cut off, no clock has counted the time. Its date may have been set meanwhile, and a floor that is too late would serve muted sound. So that take still waits for a person.

**Cost.** About 30 bytes a stop. An older note has no text, and is read as before.

**Test.** `tests/life/test_told.py::test_a_stop_at_a_cut_off_proxy_that_restarts_withholds_nothing_from_before_it`. The three seeds pass.
