# O362: A cut-off proxy's mute misses another meeting, if nine more orders follow it

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), with `--redundant`

**How it showed.** Seed 400680. One of two proxies was cut off, and missed a close and the next opening. A person muted the old meeting there, which was answered with 503, and gave nine more orders before that proxy reached a gateway.
Eight frames of the new meeting, from within the mute, stayed served, with no doubt. Nothing was destroyed.

**Cause.** Only its giver carries an order over to a meeting that it had missed, and a giver remembers a person's last nine orders for that (`_WISHES` in `orders/giver.py`).
So the new meeting was withheld only from the oldest of those.

**Fix.** A giver remembers all of a person's orders. Each order to listen that turns up is held against every one of them that missed it, however many orders or meetings have followed.
A restart had the same limit: it now takes up every stop back to the spans that gateways have ended. Forgetting an order once any gateway has answered would not do, since in a split that may be the wrong gateway.

**Test.** `tests/life/test_found.py::test_a_cut_off_proxys_first_mute_reaches_a_meeting_that_it_had_missed`.
