# TN2: A blip of the standby's own cable deposes a healthy leader

State: partly fixed

Found by: a tester of the live path, on real processes

**How it showed.** The standby's cable was out for 0.2 to 0.45 s. In 3 of 13 cuts it then took over, and frames were late.

**Cause.** Any word from a proxy was taken for proof that the silence was the leader's. But TCP may repeat the twin's ping before it repeats the leader's words.

**Fix.** The ping leaves 30 ms into the silence, so that it is lost with those words. Only a pong that comes within 0.15 s is proof, and TCP needs 0.2 s to repeat one.
Without that proof the leader must be off the air too, and still so 0.1 s after the twin's own radio was shown to work.

**Open.** Three runs of the tester's script then had a takeover in 1 of 90 cuts, of 0.45 s and on crowded cores. Its record was not kept, so it was not traced.
A twin that slept through the blip could still ping late and be answered promptly, so the 0.15 s now count from when the ping was due (`tests/gateway/test_twins_late_ping.py`). One run since had none in 30 cuts, on quiet cores.
The other suspect is a late announcement, which would put a living leader off the air for 0.3 s.

**Cost.** If the leader loses its cable while every proxy takes over 0.15 s to answer, the slow way replaces it, after 2 to 3 s.

**Test.** `test_a_blip_of_the_twins_own_cable_is_no_failure_of_the_leader` and the two after it, in `tests/gateway/test_twins_that_would_do_no_better.py`.
