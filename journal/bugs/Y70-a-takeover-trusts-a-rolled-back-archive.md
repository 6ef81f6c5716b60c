# Y70: A takeover trusted servers that had lost the last announcement

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#frames-that-are-stored-early-and-the-archives-lease) of B13 and C7.

**How it showed.** No node heard a gateway for 5 s, so it published on the archive's lease. Then it was wiped, and all three servers came back with old or empty disks.
Its successor made a takeover from the last frontier that the nodes knew, and so a client was given 5.1 s twice.

**Cause.** [C7](C7-A6-frames-wait-for-the-lease.md)'s fix. A candidate took the answers of all three servers as proof that there was no later announcement.

**Fix.** A leader notes each server's boot in that server's state, once the server has its term and its announcement. A candidate is sure only if two servers still run under that boot.
Otherwise it needs the leader's journal, or uses a plain link.

**Test.** `tests/gateway/test_lease.py::test_no_takeover_trusts_servers_that_may_have_lost_the_last_announcement`

**Cost.** The new field `led_boot` in a server's state. If two servers restart while no gateway leads, even with their disks, a successor that lacks the journal is up to 1 s later, and uses a plain link.
