# S50: A room's status said that all was well when it was not

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** `/v1/rooms/ROOM/status` had no trouble while a standby was down, the clocks disagreed or an erasure was held. No status, nor `/health` or `/metrics`, had one
while a node that was heard had not confirmed a mute.

**Cause.** The proxy passed that request through to the gateway. Only the page looked at whether a mute was confirmed.

**Fix.** The proxy answers it, as it does `/v1/rooms`. A stop that is unconfirmed after 0.7 s raises `mute_unconfirmed`.

**Test.** `tests/proxy/test_missed_mutes.py::test_a_rooms_status_has_what_only_the_proxy_knows`, `::test_a_rooms_status_is_not_well_while_a_node_has_not_confirmed_a_mute`.

**Cost.** The proxy parses each such status. A new kind of alarm.
