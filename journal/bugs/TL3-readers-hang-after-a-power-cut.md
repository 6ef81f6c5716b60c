# TL3: ffmpeg and an export hang after the proxy's machine loses power

State: open

Found by: a tester of the clients and connectors

**How it showed.** The proxy's machine lost power, and was back 3 s later. A minute on, the manual's ffmpeg command had recorded nothing more and said nothing, and a `micmesh meeting export` that had been under way still waited (2 of 2).
If the proxy was only killed, ffmpeg went on and the export failed with a reason.

**Cause.** Neither sends anything after its request, so the new kernel never answers with a reset. The command in `docs/manual/outputs.md` has no read timeout.
`Client._ask` gives long requests, which include every `DELETE`, no time limit, and `Failover._watch` pings only if another proxy is left to try.

**The fix to try.** Every connection that only waits needs a probe or a deadline. Add `-rw_timeout 5000000` to the command: a second ffmpeg with that went on in the same runs. Turn on TCP keepalive, of a few seconds, in `Failover.session`.

**Test.** `tests/client/test_vanished_proxy.py`, as a strict expected failure.
