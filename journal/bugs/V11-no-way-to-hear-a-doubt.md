# V11: On one machine, the owner had no way to hear what is in doubt

State: fixed

Found by: [a trial of the product by its guides](../attacks.md#the-product-as-its-guides-tell), under faults.

**How it showed.** [The guide](../../docs/manual/meetings.md#in-doubt) says to hear a span before `settle --erase`, which takes the archive's own token.
`micmesh host` printed that token only with `--hosts`.

**Cause.** Until doubts came, nothing on one machine needed `micmesh archive`.

**Fix.** The host keeps the token in `archive.token`, which only its user can read, and [docs/manual/room.md](../../docs/manual/room.md#more-machines) has the commands.

**Test.** `tests/field/test_guide.py::test_the_owner_of_one_machine_can_reach_its_archive` runs those commands.

**Cost.** One more secret file, in a folder that already had the key from which it follows.
