# YO4: A client that had joined under a wrong date still missed an earlier gateway's meeting

State: fixed

Found by: a tester of [XK2](XK2-a-client-joined-under-a-wrong-date.md)'s fix, with real processes.

**How it showed.** An idle room had been 80 s ahead for over 80 s. A client joined and left, the clock was mended, a meeting was held, and the gateway restarted. The client resumed 40 s before the wrong date, and got none of 266 frames, and no gap.

**Cause.** Its new date was when the present gateway began to lead. We had reasoned that the terms in between are still dated ahead, and so count as later. They are not, once the wrong gateway has led for longer than its error.

**Fix.** The new date is before every remembered stream of a later term than the client's `epoch=`. The gateway first waits to learn those from the archive. In the same case the client got 248 frames of 248.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_such_a_client_gets_them_though_their_term_has_a_true_date`.

**Cost.** Such a client waits while a new gateway has yet to reach the archive. If it has had no plan, or gives no `epoch=`, it is sent the room's last 256 streams, even those from before it came, as far as its token allows.
