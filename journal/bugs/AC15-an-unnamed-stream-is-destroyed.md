# AC15: An erasure destroyed a stream that it had not named

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** After an unmute, `--streams` named one of a talker's two streams, and both were destroyed.

**Cause.** An erasure went by plan id, which outlasts a mute, though people may change seats meanwhile.

**Fix.** Streams on both sides of a mute count as joined by a guess. An order that names streams destroys no other, but for those that go on from them
with no mute between. The rest is in doubt.

**Cost.** After a mute, an erasure needs `--streams`, or leaves doubts.

**Test.** `tests/proxy/test_named_streams.py`.
