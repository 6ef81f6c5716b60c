# SD4: A twin that only mirrors costs 85% of a leader

State: open

Found by: a tester of speed, on real processes

**How it showed.** A twin took 0.148 cores beside a leader's 0.174. Thirty twins kept a machine of eight cores 87% busy before any led.

**Cause.** In `Gateway._choose_what_wakes_it` a twin is never steady, so each frame and ack wakes it for a whole step.

**Left to try.** Do not let the radio wake a twin. In a prototype 155 steps a second became 29, and its cost 48% of a leader's. Letting no beat wake it either saved 6% more, and made takeovers later.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_twin_steps_half_as_often_as_its_leader` is an expected failure. It passed with the prototype.
