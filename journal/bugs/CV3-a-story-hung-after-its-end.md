# CV3: A test of a real site hung after its story had ended

State: fixed

Found by: a whole run of the tests on a busy machine

**How it showed.** `test_what_the_other_gateway_saved_of_a_mute_is_erased_though_a_node_is_off` told its whole story in 73 s, and was ended after 400. Its loop was waiting for a timer exactly 1 s away.
So the site's supervisor, which wakes every 0.2 s, had been cancelled, and `Site.stop` was waiting for a task that sleeps for a second: the narrator.

**Cause.** The narrator asked for the status under `asyncio.wait_for`, which in Python 3.11 returns an answer that meets a cancellation, and drops the cancellation. It was cancelled after each
of the loop's callbacks in turn, and went on at three in every request. It also asked the gateways under aiohttp's timeout, which has a like fault ([CV4](CV4-a-timeout-or-a-failure-swallowed-a-cancellation.md)).
Which of the two the hung process met is not known.

**A wrong guess.** 62e13582 cancelled a client's two paths again and again. That site has one proxy, so the code did not run. Without it, a reading client lost no cancellation at any step,
with one or two servers that served, flooded, dropped, closed, froze, were silent or refused. It has been taken out.

**Fix.** The site waits under `asyncio.timeout`.

**Cost.** None.

**Test.** `tests/field/test_stopping.py`. `tests/cancelling.py` does the cancelling, on virtual time.
