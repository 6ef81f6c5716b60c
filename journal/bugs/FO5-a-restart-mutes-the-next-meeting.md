# FO5: A cut-off proxy that restarts mutes the next meeting

State: fixed

Found by: a tester of the change to who may take an order

**How it showed.** On real processes, proxy A was cut off. A client with both proxies opened and closed a meeting. A was switched off for 20 s, and the next meeting was opened.
When A came back, that meeting was muted, its 21 s were withheld, and its export was refused (P138, P118).
It showed in two runs of two, and not when A was cut off after the first opening.

**Cause.** A knew of no open meeting, so `MeetingApi._stop` called `stop_whatever_listens`, and noted no request's key. So nothing tells that the stop repeats the close at the other proxy.
Its age lacks the time for which A was off, so it seems to follow the next opening.

**Fix.** Note the key with that stop too.

**Test.** `tests/life/test_told_again.py::test_a_close_that_went_by_a_cut_off_proxy_spares_the_next_meeting_when_that_restarts`.
