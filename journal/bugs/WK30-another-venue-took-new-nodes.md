# WK30: Another venue's gateway took new nodes

State: fixed

Found by: a reading of the documents, and then a tester of access, at 7da82d50

**How it showed.** A neighbour approved six new nodes, and heard the room.

**Cause.** With no `--trust`, a new node obeyed the first roster that listed it.

**Fix.** A new node does not start without `--trust`. The page Nodes now always shows the room's fingerprint. Its warning of nodes that a stranger had taken is gone, since no waiting node can be taken.

**Cost.** Each room's new nodes need their own command, and wait only in that room. A rig that starts nodes needs the option too.

**Test.** `tests/trust/test_enrolment.py::test_a_new_node_joins_only_the_room_that_its_owner_has_named`, and `tests/test_commands.py`

**Rerun.** The tester's script no longer shows it: its nodes refuse to start.

**Rerun at 172e52c4.** The nodes refused to start, and the other venue was offered none. The script's own gateway needed `--no-tls`, and the `--trust` that the rig now gives was taken out.
