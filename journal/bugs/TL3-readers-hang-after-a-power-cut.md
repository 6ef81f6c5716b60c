# TL3: ffmpeg and an export hang after the proxy's machine loses power

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** The proxy's machine lost power, and was back 3 s later. A minute on, the manual's ffmpeg command had recorded nothing more and said nothing, and a `micmesh meeting export` that had been under way still waited (2 of 2).
If the proxy was only killed, ffmpeg went on and the export failed with a reason.

**Cause.** Neither sends anything after its request, so the new kernel never answers with a reset. The command in `docs/manual/outputs.md` has no read timeout.
`Client._ask` gives long requests, which include every `DELETE`, no time limit, and `Failover._watch` pings only if another proxy is left to try.

**Fix.** The manual's command has `-rw_timeout`, and every connection of the client has TCP keepalive, so a vanished proxy shows within 10 s. That needs aiohttp 3.12.

**Test.** `tests/client/test_vanished_proxy.py`.

**Rerun.** The tester's script was not run again.
