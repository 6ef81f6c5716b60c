# NS1: On a full disk, a restart of the host undid a mute or a close

State: fixed

Found by: a tester of faults, on a real host whose disk was ext4 in a file

**How it showed.** Another program filled the disk in a meeting. A close or a mute got 503 with `stands`, and the meeting then showed as stopped and confirmed. After a restart it was open, and a listener got about 120 new frames in 4 s. That was so in 3 of 3 runs.

**Cause.** On one machine every holder of an order shares one disk, so the stop lived only in memory. The restarted proxy found an open meeting, and ordered the room to listen.

**Fix.** Beside each room's file the proxy keeps 64 kB that are written in place, in two slots with checksums. When the file refuses a write, the facts that it lacks go there: closes first, then mutes, their floors, and the rest. The stop is then answered with 200.
Each node has the stop on its own disk too ([HO5](HO5-an-older-unmute-after-a-confirmed-stop.md)). [The options](../stops.md#a-full-disk) include a mark for a failed write, which brought a close back as a mute.

**Cost.** 64 kB for each room. A file system that never writes in place may still refuse, and so does a disk that was full before this release first ran. The answer then says that a restart may undo the stop.
Frames that were published while every disk was full were never `saved`. A restart loses them, and the export names them ([X57](X57-live-frames-with-no-copy.md)).

**Test.** `tests/life/test_restarts_and_full_disks.py::test_a_stop_on_a_full_disk_outlasts_a_power_cut`, and on a real disk `tests/field/test_power_and_full_disks.py`
