# ZL1: A close that no gateway got can close a later meeting

State: fixed

Found by: a tester of the fix of [YO1](YO1-an-idle-close-closed-a-later-meeting.md), on real processes. It was the same at 399e0e6e.

**How it showed.** No gateway was in touch, and a close of `current` in an idle room stood. That proxy lost power, and 8 s later a meeting was opened at the other. When the first had booted, that meeting was closed, no node listened, and all its sound was in doubt.

**Cause.** Nobody counted the stop's age while its proxy was off. `Giver._overrules` takes that age, which is a lower bound, for an upper one, so the opening seems to have come first.

**The first fix.** Ages cannot order the two, so a stop whose exact age is lost mutes the meeting that turns up, and never closes it. The meeting says `muted_because: crossed`, and an unmute lets it go on.

**A second reader broke that argument.** It is true of ages, but the proxy knew more. It had heard the leader's clock before it was cut off, and its own steady clock ran from then until the close. So it knew a place on the leader's clock that the close was not after.
That place loses nothing while the proxy is off, and it is no date.

**The second fix.** A proxy writes that ceiling with each person's stop (`proxy/meetings/leaders_clock.py`). A stop whose age is lost spares an order whose floor lies after its ceiling.

**Cost.** One more fact for each stop. A meeting is still muted as `crossed` if no clock spans both orders: the proxy has heard no leader since it started, or the opening's gateway is not in step with the one that it heard.
Then the proxy holds the same facts whichever came first, and a stop must win.

**Test.** `tests/life/test_told_again.py::test_a_close_in_an_idle_room_spares_the_next_meeting_though_its_proxy_loses_power`, and the test after it.
