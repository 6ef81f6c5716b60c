# V50: `micmesh host` ran a room's folder under another name

State: fixed

Found by: [a trial of the system's limits](../attacks.md#an-hours-running-and-the-limits).

**How it showed.** After `micmesh host alpha`, a start with another name, or with none, printed its link as usual. The new room had no microphones, none was waiting, and no message said why. The proxy did not serve alpha, whose meeting was still open.

**Cause.** Nodes stay in the room that enrolled them, and the proxy and the archive's servers were told only of the new one.

**Fix.** A folder that has another room's roster, and none of this room's, is refused. A second `micmesh host` on one machine says that a machine hosts one room.

**Test.** `tests/field/test_guide.py::test_a_rooms_folder_is_not_hosted_under_another_name`

**Cost.** None. A folder that already has two rooms runs either, as before.
