# TP3: A new microphone got a revoked node, and was never heard

State: fixed

Found by: a tester of the operator's tools, at 92963b18

**How it showed.** `micmesh host` named it, and it never joined.

**Cause.** A new card takes over an absent one's key.

**Fix.** Not if the newest roster on the machine lacks that key. The host says so if a revoked card itself comes back.

**Cost.** None.

**Test.** `tests/field/test_revoked_cards.py`

**Rerun.** The tester's script no longer showed it, once.
