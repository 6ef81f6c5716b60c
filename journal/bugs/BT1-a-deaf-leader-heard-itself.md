# BT1: A deaf leader heard itself, and so kept its place for 5 s

State: fixed

Found by: a tester of the fixes to twins, on real processes

**How it showed.** The leader's radio could send, and heard nothing. In 5 of 6 cuts the twin took over only after about 5 s, as from a leader "of no use", and the room was silent for 3 to 5 s.
Version 0.5.0 had that in 2 of 5 cuts.

**Cause.** A real station gets its own datagrams back over the loopback, and an emulated one does not. The leader counted them as proof that its radio hears.
So it seemed deaf only between two of its own datagrams, which is about the 0.25 s that a twin waits. [TN7](TN7-a-twin-that-is-no-better-takes-over.md)'s fix asks more of that time, and left less to that luck.

**Fix.** A gateway's own datagrams do not count. The twin then took over in 5 of 5 cuts, within 0.45 s, with no silence of 0.2 s.

**Left.** A node or a twin on the leader's own machine is still heard over the loopback. That was not tried.

**Test.** `tests/gateway/test_twins_of_deaf_leaders.py`.

**Cost.** None was measured.
