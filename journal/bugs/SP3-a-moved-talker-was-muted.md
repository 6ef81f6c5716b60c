# SP3: The export muted a talker who had changed seats

State: fixed

Found by: a tester of speech, who played scripted remarks into a real venue.

**How it showed.** History had 0.4 to 1.4 s of such a turn that no file of the export had, in 8 turns of 12.

**Cause.** Under a doubt the stream carried its microphone with the `active` of the old place, so the gate muted it. A stream that moves gets no backfill.

**Fix.** What the gate has muted is a remark, as in [SP1](SP1-a-short-remark-was-in-no-stream.md). A head also lets some frames that it sends in doubt through the gate.

**Test.** `tests/gateway/test_remarks.py::test_every_remark_of_a_meeting_is_in_the_export_and_nothing_private_is_kept`. The find's script lacked nothing with the seeds 31, 32 and 33. Every doubt still passed the gate then.

**Cost.** Those words may be under "Someone", or there and under their talker too.
