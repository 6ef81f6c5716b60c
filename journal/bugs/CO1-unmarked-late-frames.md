# CO1: Frames that had waited between gateway and proxy came unmarked

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** After five cuts of 0.5 s, a prompt client had 148 frames that were up to 1.4 s old, and neither degraded nor `late`.

**Cause.** Only the gateway set `late`, as it wrote. The frames then waited in TCP.

**Fix.** The proxy's copier marks them too (`proxy/copier/lateness.py`), which also covers a stall of its own. It does not know the room's clock, so it takes a connection's quickest frame to have come in no time.
It therefore cannot judge a connection's first frames ([FS3](FS3-a-connections-first-frames.md)).

**Cost.** The copier now finds each message's bounds, and matches each frame's labels.

**Test.** `tests/proxy/test_lateness.py`.
