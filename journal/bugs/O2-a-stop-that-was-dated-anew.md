# O2: A restored proxy erased the last frames of a meeting that it stopped by itself

State: fixed

Found by: its developer, in seed 770074 of [the stories](../life.md), while mending N115

**How it showed.** A folder was restored whose last meeting was closed, while the next was open. Three saved frames of that next meeting were erased, with no order.

**Cause.** The gateway held a later order, so the proxy stopped the room anew. Only if the folder's meeting was open did that count as a stop that nobody had ordered. The frames that were on their way were taken for a missed close.

**Fix.** Sound after any such stop is in doubt.

**Test.** Seed 770074 of `tests/life/test_life.py::test_a_story_that_once_destroyed_sound_with_no_order_keeps_every_promise`.

**Cost.** Those few frames need a verdict.
