# O346: A close was answered with success while the room listened

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** A muted meeting was closed at one proxy, just after another's opening had displaced it. The answer was 200, and the room went on listening for the other meeting.

**Cause.** The close first caught up with the gateway, found its meeting closed, and gave no order.

**Fix.** A meeting that was current when the request came gets its close. That stops whatever was listening then, as any stop by a person does.

**Test.** `tests/life/test_found.py::test_a_close_stops_the_room_though_another_meeting_has_just_taken_its_place`.

**Cost.** The other meeting is muted until somebody unmutes it.
