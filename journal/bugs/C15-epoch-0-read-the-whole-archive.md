# C15: `epoch=0` read the whole archive before any live frame

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** A client that had joined while the archive was away resumed, and waited while a month of history was read.

**Cause.** It had had no plan, so the search for its last one went back to the room's first day.

**Fix.** The search stops where the client joined: at `since=`, or else at its first stream.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_has_had_no_plan_is_not_made_to_read_the_whole_archive`

**Cost.** None.
