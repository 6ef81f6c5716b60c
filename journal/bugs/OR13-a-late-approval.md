# OR13: A repeated change of nodes was made again after the gateway had restarted

State: fixed

Found by: a reader of the documents' caveats

**How it showed.** With a scripted gateway, an approval that came again under its key, after a restart, was carried out twice. A proxy that thaws with such a request could so undo a revocation.

**Cause.** Only the gateway's memory had the key.

**Fix.** The proxy notes it in the room's ledger, as for any other order.

**Test.** `tests/proxy/test_relayed_changes.py::test_an_approval_is_not_made_again_by_a_gateway_that_has_restarted`.
