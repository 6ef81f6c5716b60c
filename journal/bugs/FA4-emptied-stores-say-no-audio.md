# FA4: Two stores that have lost their sound say that there is none

State: open

Found by: a tester of [the change that spares a slow server](../slow-servers.md)

**How it showed.** On real servers, all sound was only in the stores. Two stores lost their objects, and the third server answered 0.4 s late, or was off.
An export exited with 2: "the archive holds no audio". The third store had all 654 frames, and they were read when it had no delay.
It showed in three runs of three, and with the command of 7da82d50 too.

**Cause.** `Union.listing` takes a store's empty list for an answer, though that server's catalogue names the page. A server that is slow to connect probably counts as silent.

**Fix to try.** While a server is missing from a listing, count a store that lacks a catalogued page as failed.

**Test.** `tests/archive/test_emptied_stores.py::test_a_page_that_only_a_silent_server_still_has_is_not_called_empty` is a strict expected failure.
