# TO6: After an upgrade room by room, the proxy still refuses to start

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A venue of 0.3.1 had two rooms. `micmesh upgrade aspen` and `micmesh upgrade birch` each exited with 0. The proxy then said that its folder is of an earlier version.
The manual says that it "starts once all are done". Nothing is lost, and one more run with no room named ends it.

**Cause.** `Upgrade.run`, in `upgrade/rooms.py`, removes the old files only if that one run had every room.

**Fix.** Each run notes the rooms that it has done, and the run that completes them removes the old files.

**Test.** `tests/stored/test_room_by_room.py::test_the_proxy_may_start_once_every_room_is_upgraded`.

**Rerun.** The tester's script was not run again.
