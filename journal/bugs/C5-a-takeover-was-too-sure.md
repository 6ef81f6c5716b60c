# C5: A takeover repeated over 1 s

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** In a split room, with two nodes by the leader and the archive away, a takeover repeated 8.3 s. Lasting seed 710802 repeated over 1
s after a blackout.

**Cause.** A successor trusted a frontier if most nodes remembered it, though any two can renew a lease. It also trusted an archive that was whole
now, and had been away then.

**Fix.** It doubts the frontier if two nodes fell silent with the leader, or, having started too late to know, if two are missing. The archive vouches
only together with its own journal. No successor can do better: a leader that died with two nodes looks the same as one that is cut off with them.
Listeners drop what a plain link repeats.

**Test.** `tests/gateway/test_split_rooms.py::test_a_takeover_repeats_at_most_a_second_though_two_nodes_kept_the_leader_going`, and the three that
follow it.

**Cost.** A gateway that dies together with two nodes is followed under a plain link, after a successor with no frames.
