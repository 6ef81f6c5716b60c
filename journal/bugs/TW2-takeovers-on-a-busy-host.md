# TW2: On a busy host a twin replaces a leader that has only stalled

State: partly fixed

Also: SD5

Found by: the developer of [the mirror](../mirror.md), and a tester of it.

**How it showed.** As real processes on a machine with a load of 65 to 80, a room had two takeovers with no fault in 230 s, in each of two runs. `micmesh check` counts such a takeover as `order_takeover`.
With 100 listeners and a saturated gateway, one power cut was followed by two more takeovers in 12 s. No data was wrong.

**Cause.** For its first 30 ms a stall looks like a power cut, and a twin that waits longer makes a frame late. Beats came from a Python thread, so every wait for the interpreter's lock was such a stall.

**What is fixed.** [Beats come from a native thread](../false-takeovers.md), and go on through a second of a busy loop. A twin does not count a silence through which it slept itself.
If both gateways were frozen for over a second, the standby deposed the leader as they woke (TW2a). The slow way now leaves out the time that it slept. A twin also [bears with what it has lately done itself](../who-leads.md), which it measures at every beat.

**Open.** The first time that the leader's whole process stands still for over 30 ms while the twin's does not. Nothing can tell that from a frozen leader, which must be replaced within that time.
The same holds for a loop that loses its processor in the middle of a write to the wire. And once, in seed 3857 of the explorer at 11c85775, a twin took over 3.4 s after every node had rebooted.

**Tests.** `tests/gateway/test_overworked_leaders.py`, and `test_beats_go_on_while_the_interpreter_is_busy`. `tests/gateway/test_twins.py::test_one_brief_stall_of_the_leader_changes_no_ids` is an expected failure, and `test_nor_is_a_long_stall_of_both_gateways` shows TW2a.
