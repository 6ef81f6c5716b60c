# CS1: Clients heard on after a close, while it waited for a slow gateway

State: fixed

Found by: a tester of [the purse](../breaking-the-purse.md), as a suspected loss.

**How it showed.** In an overloaded room, the last 0.8 s that a live client got was afterwards deleted. Four of those frames had a `saved`.
It was repeated on real processes, with a gateway that ran for only 4 to 20 ms at a time. Five such closes served frames that began up to 0.21, 0.70 and 0.86 s after the request, and two served none.
**Nothing from before the close was destroyed:** every frame that went reached past the request. So sound from after the close was served, for twice the 0.4 s that are promised.

**Cause.** A close of `current` first asks the gateway which meeting that is, and holds from when it came. But the 0.4 s after which clients are cut off began only once that first answer was in.

**Fix.** They count from the request's arrival. While a stop waits, a client that comes back waits too. In the same five closes, the last frame began at most 0.23 s after the request, and none that went had a `saved`.

**What is left.** Within those 0.4 s a slow gateway still serves frames that it then erases, and a `saved` can come with one. Another proxy's clients are cut off only once it knows of the stop.

**Test.** `tests/proxy/test_pauses.py::test_clients_hear_no_more_than_half_a_second_after_a_close_that_first_asks_a_slow_gateway`.

**Cost.** Clients must resume after a close whose two exchanges with the gateway take over 0.4 s together, and not only if the second does.
