# KN19: Some speech was in no stream after several faults

State: fixed

Also: KN33

Found by: [the independent check of the promises](../promise-checks.md), with the seeds 910001 and 960002.

**How it showed.** Living nodes had eight stretches of up to 10.3 s, and one of 88 s, that no stream had.

**Cause.** The second run ended while its outage was still being fetched, which is [O221](O221-a-run-that-ends-just-after-a-long-outage.md), now fixed. It was not run again.
The first was starved, and was before [such speech was owed](../owed-speech.md). Its five aimed rooms were run again on virtual time (`python -m audit --seed 910001 --aimed --virtual`, 92 faults), and no speech was missing.

**KN33** was the explorer's lasting seed 103395, which cuts the time master off for two hours. Played to its end, it misdated four frames and jumped by 47 ms.
The lone master's claim was the better one, so on its return the whole room took its time, just as a gateway took over.

**Fix.** A master that has had no echo for two minutes claims a less sure rate than any stand-in, and so takes the room's time. The seed now passes.

**The second fix.** A master that kept one follower still prevailed over the rest. So a beacon now has its master's followers, and the master with more prevails. That replaces the rule above.
The count is the least of three censuses of 10 s, since two rivals whose counts kept changing might both give way. So after a split of under 30 s an old master that has kept a follower still prevails, when the two clocks have hardly parted.
A new master claims one follower until it has been counted. With none, a master that had been alone for minutes took the room back if the other side's master had just changed.

**Not run again, and a limit.** Seed 910001's other five rooms, and the 30 long schedules that the explorer had stopped, were not run again.
In three rooms of six nodes that all rebooted in a jam of 12 s, the export lacked 1.9, 0.1 and 1.9 s of 28. In the one that was traced, no node had recorded it: the order to listen took 4 s to get through the jam. That is the price of the rule that listening needs a fresh order.

**Test.** `tests/protocol/test_lone_master.py`.
