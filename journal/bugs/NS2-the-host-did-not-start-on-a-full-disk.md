# NS2: The host did not start on a full disk

State: partly fixed

Found by: a tester of faults, on a real host whose disk was ext4 in a file

**How it showed.** `micmesh host` exited with "No space left on device", in 3 of 3 runs. The manual's cure for a full disk is to delete a meeting, and that needs the host.

**Cause.** Each start wrote five small files anew. The archive's servers give up their reserves as the disk fills, so whatever filled it had taken those too.

**Fix.** A file whose content has not changed is left alone, and a server's settings are written over the old ones in place.
That let the host start with no byte free, but NATS then took no order, so nothing could be exported or deleted. So the host also holds back 64 MB, which it gives up only when it starts on a full disk.

**Cost.** 64 MB. A program that is still filling the disk takes that too; the host then starts, and lists its meetings, but deletes nothing. A long meeting's export needs more room than that.

A restart on a full disk loses what was said since it filled, which no disk could take: 8 s in one run, which the export named as a gap. With room made and no restart, the same meeting was whole.
So the manual now says to remove the reserve by hand. A deletion was then taken after 12 s, with no restart.

**What is left.** While the disk stays full, the deletion of a very short meeting can stay at 503, "an erasure is noted, and waits". That came 4 times in about 16, with a meeting of about 40 frames.
The answer is true, and the same request succeeds about 2 s after room is made. NATS has one limit for sound and orders alike, and the meeting seems to free too little for the deletion, or the note of its sweep, to be written. That cause is inferred from three stuck archives: see [site-races.md](../site-races.md). A meeting of real length was not tried.
A real server has since shown the first half of that: with a limit of 200 kB and 190 kB stored, it took a write of 100 kB, and then refused one of 100 bytes. So one segment of a backlog can carry it further past its limit than a short meeting frees.
The first test below takes that answer, and then demands success once there is room. The second scripts the backlog on virtual time, and holds the old demand as a strict expected failure. With no backlog it must pass.

**Test.** `tests/field/test_power_and_full_disks.py::test_on_a_full_disk_a_close_holds_and_the_host_starts_for_reading_and_deleting`, and
`tests/life/test_restarts_and_full_disks.py::test_a_short_meeting_is_deleted_while_the_disks_stay_full`.
