# AX4: An Erase at one proxy destroyed what a Keep at another had just released

State: fixed

Found by: a tester of access.

**How it showed.** Keep was answered 200 at one proxy. Up to 0.5 s later, Erase of the same doubt got 200 at the other, and the sound was destroyed.

**Cause.** The handler caught up with the facts, and then read a list of doubts that a loop refreshes once a second.

**Fix.** A verdict is held against the facts with nothing awaited in between. That alone leaves two that cross: each reads before the other has written. So an Erase first announces itself in the archive, as an expiry does. It then sees the Keep and is refused, or the Keep sees it and is not confirmed, [also when it is repeated](BE1-a-repeated-keep-was-confirmed.md).

**Cost.** An Erase takes two more requests to the archive and leaves a small sealed note, and a Keep one more. Full servers take no announcement, and a proxy of 0.5.0 neither makes nor heeds one. There only the first check holds.

**Test.** `tests/proxy/test_crossing_verdicts.py`.
