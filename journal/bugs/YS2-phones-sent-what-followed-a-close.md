# YS2: After a slow restart of a host, phones sent what followed a close

State: fixed

Found by: a tester of speech, on a real host

**How it showed.** Three phones were out of reach when a close was confirmed. The host restarted, and its gateway came up 6 s after its bridge. The phones then sent 19 s from after the close. That was withheld, but in one doubt with the meeting's own last 5 s.

**Cause.** No age counts the time in which every holder is off. So the new gateway took the close for as young as it had been at the shutdown, which put it after the start of the nodes' time base. It then ignored where its predecessor had placed it.

**A fix that fell short.** It took the predecessor's place if the dates said so and the gateway had started within 60 s. A later gateway still had the bug, and a clock that was behind could have nodes erase unsaved sound.

**Fix.** The bridge stores each stop in each device's own sample numbers before its node confirms it, and no later bridge asks beyond that. A gateway also notes the time base in which it places a meeting, and a successor in another one takes those places. [The decision](../unproved-sound.md) has the options.

**Cost.** One sync for each order. A mute with phones is confirmed about 30 ms later. A date that was ahead after the restart cut the backlog short, until [YS4](YS4-a-wrong-date-shifts-a-backlog.md) was fixed.

**Test.** `tests/phones/test_written_stops.py`, with a real sender, for any delay and date; `tests/orders/test_restarted_host.py`; and `tests/phones/test_restarted_host.py`, on a real host.
