# N163: A replaced proxy that got the archive back first destroyed a meeting that no register had

State: fixed

Found by: a tester of N115's fix, with real processes.

**How it showed.** As in [N115](N115-hours-that-ran-out-at-a-replaced-proxy.md), but the replacement reached no archive, and the old proxy got the archive back 5 s before the gateway. It erased 546 of the later meeting's 1,046 saved frames.
A person's close or mute at the old proxy did the same, and so did deleting its own meeting, whose span now held the later one.

**Cause.** Its stop outbid the replacement's orders, and overwrote the only trace of them in the archive. Or there was no trace, since the gateway had not reached the archive either.

**Fix.** A gateway keeps the revision of its last order to listen, reports it, and notes it in the archive where no stop overwrites it. The proxy keeps its own revisions in its folder.
Any other puts its missed stops in doubt, and makes its meeting a blind span. No erasure of all streams reaches over 10 s beyond the gateway's last answer or sound, so that evidence comes first.
If the hours run out when no gateway has answered for 10 s, sound from after that close is in doubt in any case.

If the gateway loses its memory before it reaches the archive or the old proxy, and so does every node, nothing is left that could tell of the other proxy. Since [N351](N351-four-mutes-push-out-the-trace.md), that time is a blind span.

**Test.** `tests/proxy/test_replaced_proxies.py`, and `tests/proxy/test_old_folders.py::test_a_replaced_proxy_that_reaches_only_the_archive_destroys_no_later_meeting`.

**Cost.** If the gateway fell silent over 10 s before a close, the meeting's deletion is answered with 503, and is finished when a gateway is back. An export waits likewise for a mute that began and ended in that time.
**Protocol and format:** `listened_under` in a gateway's report, `obeyed` in a server's rules, `deferred` in the register, and `revisions` and `deferred` in a meeting's file.
