# ZL2: A machine whose microphones were in two rooms did not start

State: fixed

Found by: a tester of the fix of YP2, on real processes

**How it showed.** One of a joined machine's two microphones was moved to another room. At its next start the host exited with 2, with either room's `--trust`.

**Cause.** YP2's fix wanted every node to obey the named gateway.

**Fix.** A disk is refused only if none of its nodes does.

**Cost.** None.

**Test.** `tests/field/test_revoked_cards.py::test_a_machine_whose_microphones_are_in_two_rooms_starts_with_either`
