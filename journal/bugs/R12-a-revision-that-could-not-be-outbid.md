# R12: A stolen gateway left its room beyond orders for good

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** On virtual time, a gateway named the highest revision that a report may have: in its report, in the
archive's register, or in the archive's note of the last stop. After it had been replaced, the room could no longer be
opened, or no longer be muted.

**Cause.** The proxy outbid that revision, and kept the result through every later meeting. It then refused each report of
the honest gateway as out of range. The note in the archive did the same to each new gateway.

**Fix.** No revision over 2^50 is believed of a gateway or of the archive, which leaves room to outbid it.
For a gateway's report that bound grows by one each millisecond. While it was fixed, a proxy that was restored from before the theft took its own
later orders for lies, and could not mute the room.

**Test.** `tests/proxy/test_pauses.py::test_no_revision_that_a_stolen_gateway_names_keeps_its_successor_from_being_muted` and
`::test_a_room_can_be_muted_from_a_backup_that_is_older_than_a_stolen_gateways_revision`.

**Cost.** None in an honest room. After such a theft, the archive may no longer pass a stop on to a gateway, or show that a
restored folder is old.
