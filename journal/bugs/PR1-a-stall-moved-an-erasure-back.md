# PR1: A gateway that stalled moved an erasure back, and the talker's last words were served

State: fixed

Found by: [the independent check of the promises](../promises-0.5.md), with seed 751001.

**How it showed.** A talker was erased in mid-sentence, at 101.96 s. The meeting listed the sound up to 101.92 s as erased, but `room.flac` had their voice from 101.74 s on.
A gateway that began to lead 19 s later had written a ceiling of 101.72 s for the order, below its floor of 101.95 s. Its host was busy.

**Cause.** A ceiling is the present less the order's age. The present was read as the step began, and the age only when it was needed. A stall between the two made the ceiling early by the stall's length,
and the earliest ceiling stands. An erasure reaches only to its ceiling, so what the talker had said in that time was neither withheld nor destroyed. A freeze of seconds would have let out seconds.
The run did not record the stall itself. Nothing else that we found puts a ceiling below its floor on one clock.

The places of mutes and unmutes came from the same subtraction, and so did a meeting's hours, and the proof by which a held stop is lifted.

**Fix.** The gateway reads its clock again after the age (`Ledger.latest_place`). A stall can now only make a ceiling later, and never later than the step's beginning. On virtual time nothing changes.

**Test.** `tests/orders/test_stalled_gateway.py`.

**Cost.** One reading of the clock for each order in a step.
