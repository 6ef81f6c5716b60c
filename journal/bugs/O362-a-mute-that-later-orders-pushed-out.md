# O362: A cut-off proxy's mute misses another meeting, if nine more orders follow it

State: open

Found by: [the seeded stories of whole meetings](../life.md), with `--redundant`

**How it showed.** Seed 400680. One of two proxies was cut off, and missed a close and the next opening. A person muted the old meeting there, which was answered with 503, and gave nine more orders before that proxy reached a gateway.
Eight frames of the new meeting, from within the mute, stayed served, with no doubt. Nothing was destroyed.

**Cause.** Only its giver carries an order over to a meeting that it had missed, and a giver remembers a person's last nine orders for that (`_WISHES` in `orders/giver.py`).
So the new meeting was withheld only from the oldest of those.

**Fix.** None yet. A giver should remember each order until it has been in step with a gateway since. A greater number would only move the limit. `micmesh archive delete` removes the span.

**Test.** The expected failure is `tests/life/test_found.py::test_a_cut_off_proxys_first_mute_reaches_a_meeting_that_it_had_missed`.
