# O351: Nodes erased unsaved sound from before a first span that was placed too late

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Seed 143012, with real servers and without. No gateway ran for 217 s, in which the proxy was restored from backups. The next gateway's date was a year ahead. The nodes erased the outage's first 19 s, which no order covered.

**Cause.** The backups had lost 99 s of every age, and the new clock could inherit no place. So the room's first span began 99 s late.
Nodes take the time from their last gateway's last word to the first span for a pause.

**Fix.** If an earlier gateway obeyed the first span's order, and only a ceiling places it, the span begins as early as the nodes can have sound on this clock.

That at first made a meeting's export begin 45 minutes early. A meeting now begins no earlier than its opening or its stored sound.

**What is left.** Such sound is fetched under that first order, which may be an earlier meeting's. It is withheld and in doubt there, since that meeting's stop has no floor on the new clock.

**Test.** `tests/orders/test_recorder.py::test_the_first_span_does_not_begin_at_a_late_ceiling_on_a_clock_that_is_out_of_step`.
