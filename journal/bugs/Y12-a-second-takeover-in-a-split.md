# Y12: A split made a second takeover while the archive was away

State: fixed

Found by: [an attack on the fixes](../attacks.md#takeovers-and-owed-sound) of takeovers and owed sound.

**How it showed.** In split seeds 731091 and 740052, the leader was cut off with one node. It learned from the archive that it had been replaced, and
restarted. The archive then went away, and it took the room back from a healthy leader.

**Cause.** A standby in a minority knows of the other side's leader only by the archive's growth (C6).

**Fix.** A standby in a minority that hears fewer than two nodes does not stand, since it could save nothing. With two or more, the proxy is its second
witness: while the leader publishes frames, the proxy's polls of the standby say `served`, and the standby waits.
A gateway that has just restarted as the standby, and reaches neither witness, waits 10 s from the last sign of a leader, as one does that has heard its leader. It had waited 3 s, and so failed seed 731004 without the proxy's word.

No system can do better for a standby that reaches neither the archive nor the proxy. It sees the same whether the room is split, or the leader and most nodes
have died. In the second case it must lead, since live audio needs only two nodes and a gateway.

**Test.** `tests/gateway/test_split_rooms.py::test_one_split_makes_one_takeover_though_the_archive_goes_away_meanwhile`, which is an expected failure
with two nodes and no proxy, `tests/proxy/test_leaders.py::test_a_standby_is_told_that_the_room_is_served_only_while_its_leader_publishes`, and seeds 731091 and 731004 of `tests/lab/test_fuzz.py::test_a_random_split_breaks_no_promise`.

**Cost.** A gateway that was started with `--standby`, and hears one node of several, serves no client until it hears a second.
One in a minority stands 3 s after the other side has fallen silent. One that starts with no archive and no proxy, and hears at most half of the roster, leads 7 s later. The proxy asks the leader one more question a second.

## After 0.4

"It must lead" was wrong. A standby that reaches neither the proxy nor the archive can serve no client, and the nodes keep their sound for 45 minutes. So in a minority it now waits until it reaches one of them, and the expected failure passes.
The cost is sound from over 45 minutes before, if the leader, most nodes, the proxy and the archive are all away for that long.
