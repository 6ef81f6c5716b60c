# HO1: A close that stands does not close a muted meeting

State: open

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** A cut-off proxy had missed an opening and a mute. Its close of `current` got 503 with `stands`. After the cut the meeting was only muted, and could be unmuted.

**Cause.** By reading, `_stop_the_others` carries no stop to an order that has ended, not even a close.

**Fix.** None has been tried. Carry a close all the same.

**Cost.** Not known.

**Test.** None yet.
