# TV4: A leader that keeps stalling keeps the room

State: open

Also: KU26, VE1

Found by: a run of the whole venue, and a tester of takeovers

**How it showed.** The leader stalled for 20 to 200 ms, a third of the time. Its twin was well and `ready`, and never took over. A fifth of the frames were late, up to 0.66 s. Nor is a leader replaced that stalls for 0.9 s in every 2.
In the venue, three rooms whose gateway was on a slow machine had 1.8 to 8.8% late, against at most 0.2%. That gateway had won the start, or got the room at a takeover. A twin that stalls is called `ready`.

**Cause.** No verdict looks at late frames. And each stall that the leader survives protects it: `Pulse.patience_s` becomes four times that stall. Who leads at the start is a lottery.

**Left to try.** The room belongs to the gateway that would make fewer frames late. Take the twin's patience from its own stalls alone. A prototype of that took over after 1 s, and none of 1,258 frames was late. It changes ids more often, and was not tried with two gateways that both stall.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_leader_that_stalls_for_a_third_of_the_time_loses_the_room` is an expected failure.
