# TL7: The bridge throws away resent sound if the round trip is over 40 ms

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** Four devices sent by UDP, with 2% of datagrams lost and a round trip of 50 ms. They resent what was asked for, and were listed as `in_step`. In three runs, 20 to 25% of frames were degraded, and 6, 2 and 6 of 45 seconds of speech matched no stream.
The first run was also short of processor time. Whether those seconds were silent or spoilt was not examined. With the same loss and a round trip of 8 ms, it was 5%, and 0 and 1 seconds. With 50 ms and no loss, it was 3%, and none.

**Cause.** `Intake.take` (`bridge/intake.py`) waits `_RESEND_S`, which is 40 ms, and then writes a hole. The resent block comes after that, and is dropped as a repeat. So each lost datagram is a hole for good, though the bridge received its sound.

**Fix.** Later packets wait behind a missing one for 0.5 s, in which it is asked for five times. That wait does not count as the device's lateness. Filling the hole afterwards was not tried, since a node records only in order.

**Cost.** The frames that wait are degraded, as they were with a hole.

**Test.** `tests/bridge/test_late_resends.py`, and `test_a_slow_or_lossy_network_loses_nothing`.

**Rerun.** In two runs no second was missing, and 14% of frames were degraded.
