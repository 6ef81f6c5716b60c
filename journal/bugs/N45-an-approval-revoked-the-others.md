# N45: An approval on a replaced gateway revoked the nodes that were off

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** A gateway was replaced with only its key while six nodes were off, and one new node was approved. When the six came on, all were listed as revoked.

**Cause.** The roster with one member was dated now, so it outranked the true one. A node took any newer roster that lacked it for its revocation, and a merge kept only removals.

**Fix.** A gateway [finds its roster in the archive](D11-rosters-remember-removals.md) before it changes it. Without the archive, a node refuses a roster that neither lists it nor has removed
it, and sends its own. The merge keeps such members. It takes none from a roster that an earlier version made, or that is older than the last 128 removals, since nothing shows
who was revoked then.

**Test.** `tests/trust/test_enrolment.py::test_an_approval_on_an_old_roster_revokes_none_of_the_nodes_that_are_off`, and the one after it.

**Cost.** A roster has one more field. A node whose number was given to another meanwhile gets a new one. While nothing that is on knows of a revocation, the revoked node's own roster
can bring it back, as in D11.
