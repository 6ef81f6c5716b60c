# UK6: With no proxy, a meeting outlasted its hours after a gateway's outage

State: fixed

Found by: a tester of orders

**How it showed.** A meeting of 36 s lost its proxy, and its gateway was off for 20 s. The nodes listened for 63 s, and history served all of it (2 of 2).

**Cause.** A gateway went only by the order's age, which loses the time for which no holder counts.

**Fix.** A leader writes a ceiling for an order that has hours, and the nodes carry it with the order. A successor whose clock the nodes bear out counts from there.
The order's placement was rejected for this, since a gateway that is unsure of an age places the start early on purpose.
If the nodes do not bear out the successor's clock, the hours still go by the age until a proxy is back. Rebooted nodes do not listen without one.

**Cost.** Up to three more facts in each announcement of such an order. The close comes up to 0.2 s later for each takeover.

**Test.** `tests/gateway/test_takes.py::test_hours_count_a_gateways_outage_though_no_proxy_is_left`. In a rerun of the tester's script, on the fix's first draft, the nodes stopped after 36.6 s.
