# N41: Another archive's folder brought its deletions along

State: fixed

Found by: a tester of the operator's tools

**How it showed.** Birch had once run `micmesh host` by itself, and that trial had been cleared with `archive delete --all`. It then joined alder with `--hosts`. All 388 saved frames of alder's meeting were erased from all three servers.

**Cause.** Birch served its old folder, the room had the same name, and gateways join the rules of all servers. Nothing said which archive a folder is of.

**Fix.** The token does. A server refuses a folder that holds a room and whose `server.conf` has the login of another token. Every earlier version wrote that file, so old folders are known too.
An id in the archive itself would not do: after two servers are wiped, the third must be merged whatever id they have drawn. Two archives that an operator gives one token are therefore one archive.

**Test.** `tests/archive/test_supervisor.py::test_a_server_refuses_the_folder_of_an_archive_with_another_token`.

**Cost.** To change the archive's token, or to replace a first machine whose keys are lost, each server's `server.conf` must be removed. The refusal says so.
