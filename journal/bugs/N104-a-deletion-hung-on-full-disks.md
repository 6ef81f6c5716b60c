# N104: `archive delete` was silent for minutes while another program kept all three disks full

State: fixed

Found by: a tester of O60's fix, with real processes.

**How it showed.** A deletion of 9 s printed nothing, and had not ended after two minutes. Nothing else was lost.

**Cause.** NATS does not answer a write on such a disk. The command tried its tombstone again after each segment, though it had made no room, and each try took three timeouts.

**Fix.** It stops making room once most servers' writes hang, and after its usual six tries it says that too few took the change. With real servers that took about 75 s.

**Test.** `tests/archive/test_union.py::test_a_deletion_gives_up_soon_on_servers_whose_writes_hang`

**Cost.** None.
