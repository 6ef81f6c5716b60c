# GO5: A proxy confirmed `--private` in a room whose gateway it had not been given

State: fixed

Found by: a tester of the second set of changes to the orders, on real processes

**How it showed.** Since [TO3](TO3-a-dropped-room-never-expires.md), a proxy looks after every room of the archive. One that had not been given a live room confirmed `--private` there,
while the other proxy, which had the gateway and not the archive, went on serving the screen.

**Cause.** Every gateway must have such an order, and that was true of none.

**Fix.** With no gateway, it only stands. So does a revocation while such a room has an open meeting. That proxy's alarm `gateway_down` stays, since it could not mute the room.

**Test.** `tests/proxy/test_rooms_of_the_archive.py::test_a_proxy_that_lacks_a_rooms_gateway_confirms_nothing_that_hides`.
