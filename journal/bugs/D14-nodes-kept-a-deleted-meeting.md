# D14: Nodes kept two minutes of a deleted meeting

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** A meeting was deleted over an hour after its close. Each node still had its last 120 s in memory.

**Cause.** A node ignored tombstones that were over an hour old, but its buffer moves on only while it records.

**Fix.** With any tombstone, a node drops all that is older than that hour.

**Test.** `tests/gateway/test_deletion.py::test_a_node_forgets_the_end_of_a_meeting_that_is_deleted_long_after_it`

**Cost.** None.
