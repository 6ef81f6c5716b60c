# V1: A routine kept the old room key

State: fixed

Found by: [reading the routine for what it borrows](../breaking-the-cheap-room.md).

**How it showed.** After a revocation, 12 nodes on virtual time sent 21 datagrams under the old key once their keyrings had switched to the new one.
So a revoked node could hear each calm member for up to one more doze: 0.6 s, or 1.1 s in a large room.

**Cause.** A routine takes its cipher as it opens, and ends only at news from the radio or at the next review. A real node's keys change on the lobby's thread, which is neither.
The simulator closes a routine after each step, and so could not show it.

**Fix.** A link lends nothing while its keyring holds a key that is not yet in use. A key waits for 3 s, which is longer than any routine lasts.

**Test.** `tests/node/test_routine_keys.py::test_a_revoked_node_can_open_nothing_that_is_sent_after_the_switch_of_keys`.
