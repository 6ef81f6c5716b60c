# QL8: A repeated request added a device twice

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** `POST .../devices`, sent twice with one `Idempotency-Key`, made two devices with two tokens. `devices remove` then refused the name as ambiguous.

**Cause.** It was the one change of the bridge that did not go through `RecentKeys`.

**Fix.** It does, and a repeat gets the first answer, with the same token.

**What is left.** As for the bridge's other changes, the keys are in its memory. A repeat after its restart is carried out again.

**Test.** `tests/phones/test_added_twice.py`.
