# B11, E2: A full archive could not delete, and one failed write stopped saving for good

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on crashes.

**How it showed.** At NATS's limit a server refused tombstones too, so nothing could free it. After a real full disk,
`micmesh host` saved nothing more, though the disk was freed.

**Cause.** Erasing wrote before it removed. NATS refuses a stream for good after one failed write, and measures its disk only
as it starts. Three servers on one disk each took three quarters of it for their own.

**Fix.** `archive/supervisor.py` raises the server's limit step by step, so that audio leaves the last 128 MB, and gives
up a reserve if something else does. It restarts a server that reports a failed write, but only once there is room, so that
it can be read meanwhile. On a server that refuses an erased copy, `mending.restore` removes the old one first, if nothing in
it is to stay or both others have it. A deletion whose tombstone does not fit does that until it fits.
On a real `micmesh host` that was not enough: the gateway's retries took each bit of room as it was made, with further copies
of segments that it had stored already. So no server is sent a segment twice, and saving gives way to the erasure, for two
minutes at a time.

**Test.**
`tests/archive/test_supervisor.py::test_a_disk_that_three_servers_find_full_is_freed_by_deleting_and_saving_goes_on_by_itself`,
and the other tests of that file

**Cost.** One Python process, 32 MB of disk and a monitoring port on loopback for each server. The archive may fill more of a
disk than NATS's three quarters. A deletion that fails on full servers may have erased a part of what it covers. It depends
on the words `write error` in NATS's health report, which a test guards.
