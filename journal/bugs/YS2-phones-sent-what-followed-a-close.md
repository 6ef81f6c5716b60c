# YS2: After a slow restart of a host, phones sent what followed a close

State: partly fixed

Found by: a tester of speech, on a real host

**How it showed.** Three phones were out of reach when a close was confirmed. The host restarted, and its gateway came up 6 s after its bridge. The phones then sent 19 s from after the close. That was withheld, but in one doubt with the meeting's own last 5 s.

**Cause.** No age counts the time in which every holder is off. So the new gateway took the close for as young as it had been at the shutdown, which put it after the start of the nodes' time base. It then ignored where its predecessor had placed it.

**Fix.** It also takes the predecessor's place if three things hold. By the dates the order precedes the time base. That time base is under 60 s older than the order seems. And the predecessor had by then run for longer than that, so the order cannot be of this time base.

**Cost.** A gateway that starts over 60 s after its nodes, or later than the last one had run, still has the bug.
The last condition can mislead, if every node restarted in the minute before an order, the gateway's clock was behind by more than that, and a successor that is not in step then takes over. Nodes would erase unsaved sound of that minute.

**Test.** `tests/orders/test_restarted_host.py`, in which both of those are strict expected failures. The fix stays, since the old bug came with load alone, and the new one needs three faults at once.

**Rerun.** Once, with a close. The export had nothing from after it. The meeting's last 5 s were still in doubt, by [YS1](YS1-a-backlog-is-put-in-doubt.md).
