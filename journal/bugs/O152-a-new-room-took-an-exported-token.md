# O152: `micmesh host` gave a new room the token of another archive

State: fixed

Found by: a reading of the operator's commands, and then a test.

**How it showed.** The guide has the owner export `MICMESH_ARCHIVE_TOKEN`. A trial room that was started from that shell took the token.
Its folder then passed for one of the first archive's, so [N41](N41-another-archives-folder.md) could come again.

**Cause.** The variable outranked the room's own token.

**Fix.** Without `--hosts`, the variable counts only if this disk's archive has had that token. Otherwise the host says that it ignores it.

**Test.** `tests/field/test_guide.py::test_a_new_room_does_not_take_the_token_of_another_archive_from_the_shell`.

**Cost.** A room on one machine cannot be given a token of the owner's choice.
