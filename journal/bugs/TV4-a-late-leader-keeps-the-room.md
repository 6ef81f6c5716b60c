# TV4: A leader that keeps stalling keeps the room

State: fixed

Also: KU26, VE1

Found by: a run of the whole venue, and a tester of takeovers

**How it showed.** The leader stalled for 20 to 200 ms, a third of the time. Its twin was well and `ready`, and never took over. A fifth of the frames were late, up to 0.66 s. Nor is a leader replaced that stalls for 0.9 s in every 2.
In the venue, three rooms whose gateway was on a slow machine had 1.8 to 8.8% late, against at most 0.2%. That gateway had won the start, or got the room at a takeover. A twin that stalls is called `ready`.

**Cause.** No verdict looks at late frames. And each stall that the leader survives protects it: `Pulse.patience_s` becomes four times that stall. Who leads at the start is a lottery.

**Fix.** [The two gateways' stalls are weighed against each other](../who-leads.md). A well twin replaces a leader at the first stall that would make a frame late.
A leader whose beats go on while its loop is starved (KU26) is replaced for its late frames, after 6 to 10 s. The start is still a lottery, which these rules then put right.

**Cost.** A load that goes with the lead and makes a tenth of the frames late now moves the room, for nothing, once in ten minutes.

**Test.** `tests/gateway/test_who_leads.py::test_a_leader_that_stalls_for_a_third_of_the_time_loses_the_room` and the two after it, and `tests/gateway/test_late_leaders.py`.
