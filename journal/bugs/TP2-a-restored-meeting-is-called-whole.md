# TP2: A restored meeting that lacked its last minutes was called whole

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A store was backed up 15 s after a close, and restored. 11,031 of 12,976 saved frames came back, and `scrub`, `verify` and the export all exited with 0.

**Cause.** The store got a closed meeting's orders within seconds, and its sound after five minutes.

**Fix.** A mover copies a closed meeting's sound before its orders. Holding the sound against the extents was rejected: an extent is stored before its segment, so a gateway's death would look like damage.

**Cost.** A meeting's last object may be written twice.

**Test.** `tests/archive/test_order_copies.py::test_no_backup_has_a_closed_meeting_without_its_sound`
