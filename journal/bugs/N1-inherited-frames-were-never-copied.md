# N1: While the archive was away, inherited frames were never copied again

State: fixed

Found by: a tester of failover

**How it showed.** The archive was stopped, a standby took over, and the nodes then got empty disks one at a time, 7 s apart. 386 live frames that four keepers had synced were lost. The promise check of seed 870001 lost 620 in that way.

**Cause.** With no archive no station offered anything. So the leader never had its predecessor's frames, and could not replace their copies.

**Fix.** After 3 s without the archive the leader asks for offers all the same. Stations offer the parts of their logs that they do not know to be archived. The leader fetches what the last announcement does not show to be saved,
and treats it as its own unsaved frames. Its answers release nothing, and it does not use the room that logs have for rescued frames. When the archive is back, what that has is dropped.
A retired keeper now vouches for its copies until no rescued frame is left, too.

**Test.** `tests/gateway/test_saving.py::test_a_successor_replaces_the_copies_of_inherited_frames_while_the_archive_is_away`, and the one after it.

**Cost.** A new message, and a field in an announcement. Each takeover in an outage of the archive copies all unsaved frames once more, with the spare air, so the nodes are full sooner.
A node that has rebooted offers its last minutes too, which may be copied for nothing.
