# AC3, AC16: Two tries at a cut-off proxy outvoted a later, confirmed change

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** A short retention (AC3) or `--no-private` (AC16) was given twice at a cut-off proxy. The opposite was then confirmed at the other.
When the cut ended the meeting was destroyed, or public.

**Cause.** A change's version was one more than the last that its proxy knew.

**Fix.** By [the rule for taking orders](../who-may-take-an-order.md), a cut-off proxy refuses both. A change that only hides gets a version above any that it can have missed.

**Cost.** Neither can be changed while the archive is away.

**Test.** `tests/life/test_told.py::test_tries_at_a_cut_off_proxy_do_not_outvote_a_later_change`.
