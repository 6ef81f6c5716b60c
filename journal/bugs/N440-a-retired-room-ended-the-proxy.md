# N440: An erasure in a retired room ended the proxy at every start

State: fixed

Found by: a tester of an operator's ordinary steps.

**How it showed.** A talker's erasure waited for a dead gateway, and the proxy was started again without that room. It died 21 times in 25 s, so no room could be served or muted.

**Cause.** The search for a talker's speech asked the room's gateway whether all was saved. For a room that has no gateway, that raised an error which the eraser does not expect.

**Fix.** In such a room the search goes ahead if the gateway had said that the whole meeting is saved. Otherwise it waits until the room is put back, since it would take missing sound for the talker's.

**Test.** `tests/proxy/test_retired_rooms.py::test_a_talkers_erasure_does_not_end_the_proxy_when_its_room_is_retired`.

**Cost.** None.
