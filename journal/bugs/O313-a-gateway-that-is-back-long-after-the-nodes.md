# O313: The sound before a power cut was misdated if the gateway came back long after the nodes

State: fixed

Found by: an attack on the fix of [R31](R31-a-seam-where-room-time-began-anew.md), as N481.

**How it showed.** The gateway was off, every node rebooted, and the gateway came back 10 minutes later. With real processes the stitched audio skipped 20 ms, and the fetched frames' `captured_at` was as false.
On virtual time, after 5 minutes, a talker who had begun in the outage was 5 to 28 ms out in four rooms.

**Cause.** Nodes count back to an earlier time base's sound from their leader's first announcement, at the nominal rate. The gateway counted back at its estimate of the new time base's rate. The two differ by the drift over that base's age.

**Fix.** For a stream of an earlier time base, the leader counts as the nodes do (`Timekeeper.date_s`). Such a stream need not wait for the rate to be known.
The first case was played again with real processes: the seam is within 0.1 ms.
To count so for every moment before the time base was tried first. That misdated by 28 ms the streams that begin just before the base and go on in it.

**Second fix.** If the gateway died while it fetched that sound, and was away for minutes again, its successor kept the slots while the nodes took a new date. After 400 s, three rooms on virtual time were 7, 39 and 23 ms out.
Now a successor rebases every frontier that ends before the time base began (`calendar.inherited`). That alone left each stream's first frames as far out, since it asked for them before its first announcement.
So such streams also wait for the first 0.3 s of a term. In those three rooms no frame is now over 5 ms out. This was not played with real processes.
Explorer seeds 805000 to 805059 broke no promise, but their totals are the same as without this fix, so they say little of it.

A node that missed the announcements of those 0.3 s still answered by the last term's date.

**Third fix.** Each request for such sound says which dates its slots stand for (`SignalsRequest.date_s`), so a node keeps no date of any term. The wait of 0.3 s is gone. See [the log of the plans](../plan-log.md).

**Test.** `tests/gateway/test_owed_sound.py::test_the_sound_before_a_power_cut_is_dated_truly_though_the_gateway_is_back_long_after_the_nodes`, and the test after it for the second fix.
The one after those was the expected failure.

**Cost.** Of the first fix (b3971d5e): in two of three virtual rooms the first frames after the reboot were 3 to 5 ms out, against 1 to 2 ms before, and the third improved. That was not traced.
Of the third: 8 bytes in each request for sound from before a power cut, and one in every other.
