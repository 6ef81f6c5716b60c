# Q602: After an unmute, a stream could begin with a `lost` frame

State: fixed

Found by: `tests/gateway/test_owed_sound.py`, at one commit. A shift of timing then hid it.

**Cause.** Nodes come on a few milliseconds after their order, so none may have the whole first frame. A head made a frame of it even so, and the gateway announced the stream.
That frame became overdue while it waited for the lease. No node had a fallback, and an announced stream cannot begin later.

**Fix.** In the first half second of listening, a stream begins with a head's frame only if a node's own signal for it has come. Otherwise it begins a slot later. Skipping only a silent frame did not mend the failing run.

**Test.** `tests/gateway/test_unmuting.py`.
