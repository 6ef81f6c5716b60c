# QL7: A wrong line of the rooms' file stopped a room's saving

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** Two rooms were joined on one line. The proxy logged that the rooms stay as they were. The three servers took the line for the first room alone, and dropped the second in mid-meeting.

**Cause.** Only the proxy checked a line's address.

**Fix.** `read_rooms` checks it, for every program. The proxy alone still requires an address, and TLS. A server that takes such a line drops no room by it.

**Test.** `tests/archive/test_added_rooms.py::test_two_rooms_on_one_line_leave_the_rooms_as_they_were`.
