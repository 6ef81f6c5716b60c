# R32: A missed mute could be heard live until its order was answered

State: fixed

Found by: an attack on the fixes of mutes and closes, by reading; [a later attack](../attacks.md#the-attackers-own-fixes) recorded it.

**How it showed.** By reading. If the proxy's requests did not reach the gateway, and a client's connection still did, that client heard the room for up to 2.4 s more.

**Cause.** The proxy cut clients off only when its request had timed out.

**Fix.** It cuts them off 0.4 s after a stop that the gateway has yet to take, and lets them in again once it has. Frames take over 0.13 s to come, so a client hears less of the mute
than it would of one that a slow gateway confirmed in time.

**Test.** `tests/proxy/test_pauses.py::test_clients_hear_no_more_than_half_a_second_of_a_missed_mute`.

**Cost.** If a gateway takes over 0.4 s to answer a mute, its clients must reconnect and resume.
