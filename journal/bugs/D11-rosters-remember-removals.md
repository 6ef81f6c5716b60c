# D11: A change to an old roster let a revoked node back in

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** A gateway came back with an old disk while the nodes were off, and someone approved or revoked a node. That roster was dated
now, so it replaced the one with the earlier revocation.

**Cause.** Rosters were ordered by their dates alone, and one that was made from an old copy could not be told from a successor.

**Fix.** A roster lists its last 128 removals. A node refuses a roster that lacks one that it knows of, and sends its own. The gateway
merges the two under a new room key, in a way that a standby repeats exactly. Two rosters that a leader and its standby made in the same second
are merged too; they had kept two room keys until the next change.

A gateway also keeps its signed roster on each archive server, and reads it there every second, so it learns of a revocation while every node is off.

With the archive away too, nothing that was on knew of the revocation. Now an approval needs two archive servers, and a revocation is confirmed only once two have it.
Each removal is also a signed note in the ledger, so the proxy that switches the microphones on brings it too, for nodes that slept through it (`tests/trust/test_kept_removals.py`).

**Test.** `tests/trust/test_enrolment.py::test_a_revoked_node_stays_out_when_an_old_roster_is_changed_while_the_nodes_are_off`,
`test_a_leader_and_its_standby_that_revoke_a_node_in_the_same_second_come_to_one_room_key`,
`test_a_revoked_node_hears_no_new_one_while_every_node_that_saw_the_revocation_is_off`.

**Cost.** No node is approved while the archive is away. About 22 bytes for each removal. A gateway reads its roster, of about 90 bytes a node, from each server every second.
