# R2: A gateway replayed a pause that had been erased while it was cut off

State: fixed

Found by: not recorded; it showed in a split room.

**How it showed.** In a split, a meeting was closed and another opened, and the proxy erased the time between. When the split
healed, it followed the other side's gateway, which sent a client 244 frames of that time.

**Cause.** That gateway had the frames in memory, and learned of the tombstone from the archive only some seconds later. The
proxy told gateways only of erasures that were still to be done.

**Fix.** A meeting keeps each finished erasure until every one of the room's gateways has been told of it. No client is let
through to a gateway that has not.

**Test.** `tests/proxy/test_missed_mutes.py::test_a_missed_mute_that_has_been_erased_is_not_replayed_by_the_other_gateway_when_that_is_followed`,
the test before it, and `tests/field/test_site_mutes.py::test_the_time_between_two_meetings_that_half_of_a_split_room_missed_is_not_replayed`.

**Cost.** A deleted meeting's file, with no title or names, stays in the proxy's folder for as long as a gateway does not answer.
