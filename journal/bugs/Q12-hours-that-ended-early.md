# Q12: A meeting whose hours ended early lost what was said next

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, a gateway set the room's clock on during a meeting, so that closed by itself before its hours
were over. The gateway missed the close, and what it saved afterwards was destroyed.

**Cause.** A close by the hours counted as an order, whatever the clock had done.

**Fix.** If the room's clock has been set on since the meeting opened, that close is only presumed. Sound from after it is withheld, and in doubt.

**Test.** `tests/proxy/test_old_folders.py::test_hours_that_end_early_because_the_rooms_clock_was_set_on_destroy_nothing`

**Cost.** A meeting's file has the field `has_stepped`. The meeting still closes early.
