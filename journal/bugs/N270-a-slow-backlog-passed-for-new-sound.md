# N270: A backlog that cleared slowly passed for new sound

State: fixed

Found by: a tester of O141's fix, with real processes.

**How it showed.** Four nodes and their pipes stood still for 10 s, and the pipes then ran at 1.03 times the usual rate. Hundreds of frames were published and saved with a date 9 or 10 s after their sound.

**Cause.** Sound counted as a backlog only if it gained 10 ms in each quarter second. Otherwise it was taken for dropped samples, and numbered anew.

**Fix.** Late sound is a backlog if it gains faster than any drift that a node accepts, which is 0.15%. That is judged over up to 10 s, so a busy moment or a second pause does not hide it.
A starting node waits for a gain of over 1%. With less it refuses the sound, as one of a wrong rate.

**Test.** `tests/devices/test_live_sound.py::test_a_backlog_that_clears_slowly_is_not_given_as_new_sound`, and the two after it.

**Cost.** The node gives no sound until its pipe has caught up: 330 s in that case. If a backlog lacks some samples, the node is silent for up to 6 s more. An uneven source's slip can take a little longer to show.
A pipe that stays late, or whose gain in the first 1.5 s is under 0.15% or hidden by its unevenness, delivers just as one that has dropped samples does, and is taken for one.
