# O313: The sound before a power cut was misdated if the gateway came back long after the nodes

State: partly fixed

Found by: an attack on the fix of [R31](R31-a-seam-where-room-time-began-anew.md), as N481.

**How it showed.** The gateway was off, every node rebooted, and the gateway came back 10 minutes later. With real processes the stitched audio skipped 20 ms, and the fetched frames' `captured_at` was as false.
On virtual time, after 5 minutes, a talker who had begun in the outage was 5 to 28 ms out in four rooms.

**Cause.** Nodes count back to an earlier time base's sound from their leader's first announcement, at the nominal rate. The gateway counted back at its estimate of the new time base's rate. The two differ by the drift over that base's age.

**Fix.** For a stream of an earlier time base, the leader counts as the nodes do (`Timekeeper.date_s`). Such a stream need not wait for the rate to be known.
The first case was played again with real processes: the seam is within 0.1 ms.
To count so for every moment before the time base was tried first. That misdated by 28 ms the streams that begin just before the base and go on in it.

**Open:** if the gateway dies while it fetches that sound, and is away for minutes again, its successor keeps the slots while the nodes take a new date. After 400 s, two rooms on virtual time were 23 and 39 ms out.
A fix is left to try, and was not tried: the successor could rebase those frontiers too.

**Test.** `tests/gateway/test_owed_sound.py::test_the_sound_before_a_power_cut_is_dated_truly_though_the_gateway_is_back_long_after_the_nodes`.
The expected failure is the test after it.

**Cost.** None was seen.
