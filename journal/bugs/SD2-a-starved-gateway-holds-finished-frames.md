# SD2: A starved gateway holds finished frames for 45 to 63 ms

State: open

Found by: a tester of speed, on real processes

**How it showed.** In every starved room, frames reached the gateway at an age of 131 to 154 ms, and left at 192. A calm room sends at 172.

**Cause.** A fixed schedule: `gathered_wake_s`, and `_STARVED_AGES_S`.

**Left to try.** Look first when frames usually come. In a prototype the median fell by 35 ms in one room, and by 20 in 17 rooms. By itself it lost 0.8 dB in a room with no stalls, which was not traced.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_starved_gateway_holds_frames_that_came_early_no_longer_than_a_calm_one` is an expected failure.
