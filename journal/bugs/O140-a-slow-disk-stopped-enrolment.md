# O140: A slow disk kept nodes out of their room

State: fixed

Found by: a timeout of `tests/field/test_venue.py` in CI, and then real processes whose `fsync` was delayed.

**How it showed.** With 15 s for each sync on the nodes, they joined 31 s after their approval, and no group formed until then. A gateway with a slow disk sent one part of a new roster, and no more until its sync ended.
So a revocation did not reach the nodes of any room whose roster has several parts.

**Cause.** Node and gateway each wrote the roster in the loop that also takes and tells rosters, and that brings a new room key into use.

**Fix.** Each writes it beside that loop. The nodes now join in 2.4 s. The answer to an approval or a revocation still waits for the gateway's disk.

**Test.** `tests/trust/test_slow_disks.py`

**Cost.** One more thread in a node. A node that loses power before its first roster is synced asks for it again, and until then would trust any gateway, as a new node does.
