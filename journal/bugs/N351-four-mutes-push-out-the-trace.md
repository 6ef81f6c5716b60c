# N351: Four mutes pushed out the trace of another proxy's meeting

State: open

Found by: a tester of N340's fix, with real processes.

**How it showed.** As in [N340](N340-N341-two-more-ways-to-lose-that-trace.md), but the first proxy muted four times before the restarted gateway heard a node. The replacement's whole meeting was erased, with no doubt and no alarm, in 2 runs of 2.

**Cause.** A gateway keeps the four highest revisions that it has met, and the replacement's was lower.

**Fix.** None has been tried. A fix is left to try: keep each revision until the proxy or the archive has taken it.

**Test.** The expected failure is `tests/proxy/test_replaced_proxies.py::test_a_gateway_shows_another_proxys_close_after_many_later_stops`.

**Cost.** None so far.
