# B19, K4: A meeting that only a silent server had was read as silence

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on the trial patches.

**How it showed.** Server 0 was off during a meeting, server 1 had a new disk, and server 2 was off. Readers got no error and
no meeting, and erasing one talker then took everyone's frames. The first fix made a room that began with a server dead
unreadable (K4).

**Cause.** Readers asked whether servers were sure of the pages that they listed, but not of those between. And two blank
servers were taken for a new room.

**Fix.** Readers ask about the pages between too. Two blank servers cannot be told from two wiped ones, so they are sure only
from the page in which a gateway found them, and note that they began blank. A reading from a named time before that is
refused, so no erasure rests on it. A reading of the whole room gives what they have, and is marked `doubted`, as is any page
for which two servers cannot vouch. Commands say so, and exit with 1.

A gateway that booted a day behind still made restarted servers sure of that day, and the erasure took the whole meeting again. So that page is
now taken from the server's own clock, if the gateway's is over five minutes behind that.

**Test.** `tests/archive/test_honest_commands.py::test_a_meeting_that_only_a_silent_server_has_is_not_taken_for_silence`,
`tests/archive/test_honest_commands.py::test_a_room_that_began_with_a_server_dead_can_be_read`

**Cost.** One field in a server's state, and one in a page. While the third server is dead, a meeting that was opened before
any gateway had reached the archive cannot be exported. Nor can the first part of a room that stays far behind its servers.
