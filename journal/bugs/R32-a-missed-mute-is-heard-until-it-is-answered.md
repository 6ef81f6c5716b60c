# R32: A missed mute can be heard live until its order is answered

State: open

**How it showed.** By reading. If the proxy's requests do not reach the gateway, and a client's connection still does, that client hears the room for up to 2.4 s more.
This breaks no promise: P59 begins when a mute is confirmed, and P60 when it is answered. That sound is erased (P61), and its captions are withdrawn ([R13](R13-captions-of-a-missed-mute.md)).

**Cause.** The proxy cuts clients off only when its request has timed out. Until then it cannot tell a missed mute from one that is on its way.

**Fix.** None has been built. Cutting clients off at every mute would close every listener's connection each time. Left to try: hold their bytes from the order until the gateway answers.

**Test.** `tests/proxy/test_pauses.py::test_clients_are_cut_off_by_the_time_that_a_missed_mute_is_answered` holds the bound, and passes.
The expected failure is `::test_clients_hear_no_more_than_half_a_second_of_a_missed_mute`, which times the cut and has no client.

**Cost.** None.
