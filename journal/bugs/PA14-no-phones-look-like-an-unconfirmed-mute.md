# PA14: A room with no phones left raises `mute_unconfirmed`

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A meeting by phones was ended, and the close was confirmed. Once the last phone had been removed, or all had been away for five minutes, the room raised `mute_unconfirmed`. Its remedy needs a node.

**Cause.** [No nodes confirm no mute](D7-no-nodes-confirmed-a-mute.md), and `Liaison.awaits_the_nodes` asks that anew after the stop was confirmed.

**Left to try.** Keep a stop confirmed once it was, and say that there are no phones.

**Test.** `tests/proxy/test_open_bugs_of_orders.py::test_a_confirmed_close_raises_no_alarm_once_the_last_phone_has_left` is an expected failure.
