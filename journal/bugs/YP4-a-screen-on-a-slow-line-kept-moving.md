# YP4: A screen on a slow line moved every 3 s, and showed no captions

State: fixed

Found by: a tester of the latest fixes. That of [XC1](XC1-XC2-pages-stayed-at-a-useless-proxy.md) caused it.

**How it showed.** With two healthy proxies and a round trip of 1.7 s, a screen made 21 connections in a minute, and showed 1 or 2 of 10 lines.

**Cause.** The new regular ping gave the current proxy 1 s, and the other 5 s. So the other always won.

**Fix.** That ping moves a page only on a 503, and to a proxy that says 204. Silence counts only while a request or a feed is quiet too, as before.

**Cost.** None.

**Test.** `tests/proxy/test_failover.py::test_a_screen_whose_feed_comes_stays_though_its_pings_are_slow`

**Rerun.** Once. Screen and overlay each made one connection, and showed all ten lines.
