# Y12: A split made a second takeover while the archive was away

State: partly fixed

**How it showed.** In split seeds 731091 and 740052, the leader was cut off with one node. It learned from the archive that it had been replaced, and
restarted. The archive then went away, and it took the room back from a healthy leader.

**Cause.** A standby in a minority knows of the other side's leader only by the archive's growth (C6).

**Fix.** A standby in a minority that hears fewer than two nodes does not stand, since it could publish nothing. With two or more it still does. It
cannot tell a split from the death of the leader and most nodes, and to wait for the archive would leave that room silent. Left to try: let the proxy
tell it that the other gateway still leads.

**Test.** `tests/gateway/test_split_rooms.py::test_one_split_makes_one_takeover_though_the_archive_goes_away_meanwhile`, which is an expected failure
with two nodes, and seed 731091 of `tests/lab/test_fuzz.py::test_a_random_split_breaks_no_promise`.

**Cost.** A gateway that was started with `--standby`, and hears one node of several, serves no client until it hears a second.
