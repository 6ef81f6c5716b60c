# FS3: A connection's first frames can come late and unmarked

State: open

Found by: a tester of the fixes of dates and saving, with real processes.

**How it showed.** A connection's first frames met a cut of 1.3 s between gateway and proxy, and the whole burst came unmarked. It was seen once. This is the rest of [CO1](CO1-unmarked-late-frames.md).

**Cause.** The copier learns the room's clock from a connection's quickest frame, and had had none.

**No fix was built.** The proxy knows that clock, and could tell the copier as it joins the two.

**Test.** `tests/proxy/test_lateness.py::test_a_connections_first_frame_is_marked_too` is an expected failure.
