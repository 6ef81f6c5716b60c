# ZL1: A close that no gateway got can close a later meeting

State: open

Found by: a tester of the fix of [YO1](YO1-an-idle-close-closed-a-later-meeting.md), on real processes. It was the same at 399e0e6e.

**How it showed.** No gateway was in touch, and a close of `current` in an idle room stood. That proxy lost power, and 8 s later a meeting was opened at the other. When the first had booted, that meeting was closed, no node listened, and all its sound was in doubt.

**Cause.** Nobody counted the stop's age while its proxy was off. `Giver._overrules` takes that age, which is a lower bound, for an upper one, so the opening seems to have come first.

**Fix.** There was no time for one. Ages cannot order the two, so such a stop could only mute, or go by the dates.

**Test.** `tests/life/test_told_again.py::test_a_close_in_an_idle_room_spares_the_next_meeting_though_its_proxy_loses_power[True]`, an expected failure
