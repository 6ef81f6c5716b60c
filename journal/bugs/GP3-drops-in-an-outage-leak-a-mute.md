# GP3: A phone that drops samples in an outage sends the start of a mute

State: open

Found by: a tester of the fixes to phones

**How it showed.** In an outage of 20 s each microphone dropped 0.2 s five times, and then the room was muted. In two runs the backlog was dated up to 0.84 and 1.0 s early. In the first, the phones sent 0.6 s from after the mute was confirmed; in the second, the confirmation took 2 s, and they sent nothing later. With no drops, the dates were right.

**Cause.** `Receiver.stop_listening` (`phones/receiver.py`) counts on from the last report, and allows for 0.3 s of slips. A sender notices only single pauses of over 0.3 s, so shorter ones add up.

**The fix to try.** End the window by the first fresh report after the outage, counting back, if that gives an earlier end.

**Test.** `tests/phones/test_drops_in_an_outage.py`, as a strict expected failure.
