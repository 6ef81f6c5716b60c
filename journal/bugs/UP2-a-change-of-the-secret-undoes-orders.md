# UP2, UP4: A change of the venue's secret brought old titles, codes and links back

State: fixed

Found by: a tester of the operator's procedures, on real processes

**How it showed.** A proxy that still had the old secret undid five confirmed orders (UP2). A restored folder's titles beat newer ones (UP4).

**Cause.** The old proxy took the new notes for forged, and wrote its own above them. Sealing a text anew also raised its version.

**Fix.** A note never takes the slot of one under another key, but stands beside it. Sealing anew keeps the version, and the highest readable version
counts.

**Cost.** The texts as they were at the change stay in the ledger under the old secret, until their meeting is deleted or the name erased.

**Test.** `tests/proxy/test_changed_secret.py`.
