# GP3: A phone that drops samples in an outage sends the start of a mute

State: fixed

Found by: a tester of the fixes to phones

**How it showed.** In an outage of 20 s each microphone dropped 0.2 s five times, and then the room was muted. In two runs the backlog was dated up to 0.84 and 1.0 s early. In the first, the phones sent 0.6 s from after the mute was confirmed; in the second, the confirmation took 2 s, and they sent nothing later. With no drops, the dates were right.

**Cause.** `Receiver.stop_listening` (`phones/receiver.py`) counts on from the last report, and allows for 0.3 s of slips. A sender notices only single pauses of over 0.3 s, so shorter ones add up.

The same mistake let the end of a mute in, since a window's start was counted back from the first report after the outage.

**Fix.** Each end of a window is counted from a report before the room's order and from one after it, and the narrower stands. The bridge stores each device's count, so that its successor has the first of those.

**Cost.** After a missed stop the backlog begins up to two round trips later. As much as was dropped can be left out beside the mute.
A device could still be wrong if it both dropped over 0.3 s on one side of the order and made up over 0.3 s on the other.

**Test.** `tests/phones/test_drops_in_an_outage.py`.

**Rerun.** Four Python senders on a real host each dropped 0.2 s ten times in an outage of 20 s, around a mute of 5 s. They sent 0.61 s of the mute before the fix, and none after it.
Such a backlog's own dates are still wrong, which is [KN37](KN37-phones-out-of-step.md).
