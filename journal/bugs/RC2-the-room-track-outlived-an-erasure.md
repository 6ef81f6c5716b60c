# RC2: In a meeting that was once muted, an erased talker's aside stayed in the room track

State: fixed

Found by: a tester of the record and the orders.

**How it showed.** The talker's streams were put in doubt and then erased by verdicts. `room.flac` kept all from before their first stream, with a soft aside of theirs, and no doubt was left.

**Cause.** The track went only with a fact that named a plan id, and only in that fact's span. An order that names no stream has none, and a verdict has only its doubt's span.

**Fix.** The track belongs to the order, and goes whichever streams that names. Its remarks are judged against the voices in doubt too. See [the design](../what-an-erasure-names.md).

**Cost.** If a person then keeps every stream, the track is gone all the same. The preview says so. An erasure that 0.5.0 has already searched is not searched again: give it once more.

**Test.** `tests/proxy/test_what_an_erasure_names.py`.
