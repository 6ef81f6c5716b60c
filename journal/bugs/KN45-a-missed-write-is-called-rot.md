# KN45: A write that missed a server is called damage

State: open

Found by: a reader of the journal ([L8](L8-false-rot-after-an-erasure.md)). It was then shown with servers in memory.

**How it showed.** A gateway stored a segment in an old page on two servers, and died. The other gateway's scrub raised `archive_damaged`.

**Cause.** Nothing records whether the third server ever had the segment, and NATS may drop a damaged copy by itself.

**Fix.** None yet. The copy is mended either way.

**Cost.** None.

**Test.** `tests/archive/test_unsure_readings.py::test_a_dying_gateways_last_write_is_not_called_rot`
