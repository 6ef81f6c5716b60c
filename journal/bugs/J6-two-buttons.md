# J6: A double click on Mute unmuted the room

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** The first click was answered within 0.2 s, and the second ended at "Listening".

**Cause.** One button meant both orders.

**Fix.** There are two buttons, which stay where they are. Mute names the room's current meeting, whichever the page last saw.

**Test.** `tests/proxy/test_pages_under_faults.py::test_a_second_click_where_mute_was_leaves_the_room_muted`

**Cost.** None.
