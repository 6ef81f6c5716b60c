# R1: A stop that came after its end hid what had been said since

State: fixed

Found by: not recorded; it showed in a split room.

**How it showed.** In a split, a meeting was closed and another opened. When the split healed, a client was sent a `gap` for
320 saved frames of the new meeting. History had them. The first fix of I4 caused this, and no release had it.

**Cause.** The other side's gateway heard of the close just before it heard of the new meeting. It withheld all that followed
the close, which replaces those frames in its memory for good.

**Fix.** Any stop still mutes. Only one that the proxy has just sent makes a gateway withhold, and the proxy lets no client in
until the gateway says that it does. The archive's note of a stop is cleared when the room listens again.
A stop that was under 3 s late did the same: R15.

**Test.** `tests/proxy/test_missed_mutes.py::test_a_stop_that_comes_after_its_end_hides_nothing_that_was_said_since`.

**Cost.** One more field in a gateway's report.
