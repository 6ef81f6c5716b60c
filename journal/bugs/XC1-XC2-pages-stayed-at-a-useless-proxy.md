# XC1, XC2: Pages stayed at a proxy that was cut off, or that hung

State: fixed

Found by: a tester of the clients, with two proxies and real browsers

**How it showed.** XC1: the first proxy lost the gateway and the archive. Its screens and phones had no captions, and the staff no sound, for all 42 s, while the other proxy was well.
XC2: the first proxy's own process was stopped. Its screens and phones kept dialling it.

**Cause.** A page moved on only if `/ping` got no answer. A proxy that is cut off answers, and so does a hung proxy's attendees' server, which is another process.

**Fix.** Pages ask `/ping?gateway`. That gives 503 if the proxy reaches no gateway, or if the attendees' server has had no bulletin for 2 s. They then move to a proxy that says 204, if there is one.

**Cost.** With several proxies, each screen and staff's page pings every 3 s. A phone does so only while its feed says that the room is not confirmed.
A page does not leave a proxy that has lost only some rooms' gateways, and a phone that waits for a meeting does not leave one that is cut off.

**Test.** `tests/proxy/test_failover.py::test_open_pages_leave_a_proxy_that_answers_and_has_nothing_to_give`

**Rerun.** Each script ran once more. The pages had moved, and had the later lines.

**It caused YP4.** See [that page](YP4-a-screen-on-a-slow-line-kept-moving.md).
