# TO3: A dropped room's meetings never expire once the proxy is replaced

State: fixed
Also: WK41

Also: WK53

Found by: a tester of the operator's tools

**How it showed.** With real processes, a meeting was closed with a retention of 40 s. Its room was taken off the proxy's list, and the servers kept it. The proxy then started with an empty folder.
Three retentions later all 94 frames were on the servers, in two runs of two. With the folder kept, they were gone. The manual says that such a room's meetings still expire, and that an empty proxy has every meeting (P65, P128, P140).

**Cause.** `Rooms`, in `proxy/meetings/rooms.py`, has the rooms that it is given and those in its folder. It never asks the archive, and only a proxy expires a meeting.

**Fix.** A proxy lists the archive's rooms at its start and once a minute, and looks after each unknown one as a retired room.
While a room has no gateway, the proxy also applies the room's own retention, which only `retain --yes` did (half of WK41).
The manual no longer says that a meeting which is left open in such a room never closes (WK53): [N441](N441-a-retired-rooms-open-meeting.md) had mended that.

**Test.** `tests/proxy/test_rooms_of_the_archive.py::test_a_dropped_rooms_meeting_expires` and `tests/life/test_late_expiries.py::test_a_room_with_no_gateway_keeps_its_retention`.

**The other half of WK41.** A room that the servers no longer listed could be neither read nor erased. The archive's token now has a login of its own, which such a room keeps.
`tests/archive/test_real_stores.py::test_a_room_is_added_and_removed_while_the_servers_run` shows it.
