# S13: An unmute that was held up undid the mute that was pressed after it

State: fixed

Found by: [an attack on the fixes](../attacks.md#access-floods-and-outputs) of access, floods and outputs.

**How it showed.** In Chromium, Unmute's request was delayed, and Mute was pressed. The page said "Muted", and then the room listened.

**Cause.** Each order has a connection of its own, so a lost packet or a flood can change their order.

**Fix.** If Mute was pressed while an unmute was on its way, the page sends it again when that has been answered, or has failed.

**Test.** `tests/proxy/test_pages_under_faults.py::test_an_unmute_that_was_held_up_does_not_undo_the_mute_that_was_pressed_after_it`

**Cost.** The room listens for one round trip between the two. Orders from two pages are still carried out as they arrive.
