# OT2: A meeting whose opening missed its seal never expires, and its deletion waits

State: open

Also: OT3

Found by: a tester of the operator's tools, on real processes

**How it showed.** There are two ways in, and each showed 3 times of 3. Two proxies are upgraded from 0.4.1 in turn, and the old one opens a meeting (OT2). Or a proxy starts once with no `MICMESH_ARCHIVE_TOKEN`, for which there is no alarm (OT3).
That meeting stays on the servers past its retention, and later gets a false doubt about the time. Its deletion gets 503 and a doubt, and destroys nothing. `settle --erase` then removes it.

**Cause.** From reading. The meeting's `Listen` has no seal, so `retention.is_borne_out` is false for ever. A proxy seals its file only if that lacks the note `seals/begun` (`seal_old_facts`). That note reaches the old proxy through the gateway, or is there from an earlier start.

**Left to try.** `Listen.seal` is a MAC under the venue's secret, so a proxy can tell a genuine order. Seal each whenever it is met, with its stops and retentions. Keep `seals/begun` beside the file. Raise an alarm while the archive refuses a proxy's login.

**Test.** `tests/life/test_open_bugs.py::test_a_meeting_expires_though_its_proxy_once_lacked_the_archives_token` is an expected failure. It plays the missing token. No test has a proxy of 0.4.1.
