# O122: After a power cut and a long outage, the fetched sound was misdated

State: fixed

Found by: [the explorer](../explorer.md), with lasting seed 796159 at 7ca1e0c2.

**How it showed.** Every node rebooted, and the gateway was away for 20 minutes. The first frames that it fetched were not of the time that they named: clocks drift up to 0.12 s apart in that time.

**Cause.** A gateway that has just found room time does not know its rate, so a far past waits for that, unless an inherited stream can date it. A stream from before the power cut was taken for such a one,
though its slot was only a guess by the same clock. And a stream that came and went in the outage never waited.

**Fix.** Only a stream of the present time base dates the past. Streams that came and went wait too.
The explorer was made to wait while its gateway said that such a past was owed. That is undone, and what it hid is [O221](O221-a-run-that-ends-just-after-a-long-outage.md).

**Test.** `tests/gateway/test_owed_sound.py::test_a_long_outage_is_not_dated_by_a_stream_from_before_the_power_cut_that_began_it`.

**Cost.** Such sound, if it is over two minutes old, comes up to 25 s later. The talkers are live meanwhile.
