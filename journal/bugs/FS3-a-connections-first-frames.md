# FS3: A connection's first frames can come late and unmarked

State: fixed

Found by: a tester of the fixes of dates and saving, with real processes.

**How it showed.** A connection's first frames met a cut of 1.3 s between gateway and proxy, and the whole burst came unmarked. It was seen once. This is the rest of [CO1](CO1-unmarked-late-frames.md).

**Cause.** The copier learns the room's clock from a connection's quickest frame, and had had none.

**Fix.** The proxy hears the gateway's clock in each exchange of orders, and tells the copier as it joins the two. That counts for the first second of frames, unless a frame belies it.

**Cost.** A gateway that has just set its clock back by a fraction of a second can have a second of frames marked that are on time. A proxy that has yet to hear from a leader judges as before. The cut was not staged again.

**Test.** `tests/proxy/test_lateness.py::test_a_connections_first_frame_is_marked_too`, and the one after it.
