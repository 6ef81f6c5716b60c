# S60: One room in 2,048 raised `enrolment_attacked` for good

State: fixed

Found by: [a second play of the stories of mutes](../attacks.md#lost-and-repeated-speech), with real processes.

**How it showed.** A real room with no attacker had that alarm from its first beacon to its end.

**Cause.** A room's multicast groups are drawn from its gateway's key. This one drew the lobby's, where its datagrams are malformed. Every gateway on that network would raise the alarm.

**Fix.** Such a room takes the next block of groups.

**Test.** `tests/field/test_multicast.py::test_a_room_whose_key_draws_the_lobbys_groups_is_not_heard_in_the_lobby`.

**Cost.** **Protocol:** that room's groups change, so its nodes and gateways must be upgraded together.
