# N310, N311: A gateway kept one revision, and so lost the trace of another proxy's meeting

State: fixed

Found by: a tester of N280's fix, with real processes.

**How it showed.** As in [N280](N280-a-restart-hid-the-other-proxy.md), but the gateway came back after the first proxy's close, or a standby that had been out of range took over. Deleting the first proxy's meeting destroyed all 230 frames of the replacement's.

**Cause.** The gateway noted one revision. The first proxy's close replaced it, a standby kept its own, and nodes obeyed that close before they had told anybody of the other.

**Fix.** A gateway notes and reports every revision that it overhears, up to the last four. A node first hands over its own order if a stop knows nothing of it. And a new gateway's answer lets no erasure go ahead until a node has confirmed the stop, or 5 s have passed.

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_gateway_shows_another_proxys_close_whatever_it_held_before`, and the two after it.

**Cost.** Such a deletion may wait 5 s longer, or until a node is on (N342). **Protocol:** `overheard` in a gateway's report.
