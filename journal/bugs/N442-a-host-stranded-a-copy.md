# N442: `micmesh host` left a copy of the archive where no erasure reached it

State: fixed

Found by: a tester of an operator's ordinary steps.

**How it showed.** A meeting was deleted with no error or alarm, and all its frames stayed on one machine's disk. Either a dead machine had been replaced, and another had thereby moved up in `--hosts`;
or the first machine had been restored from its backup, and started without `--hosts`.

**Cause.** A server's folder is named by its place in `--hosts`, and the backup lacks the file that remembers those. Both times an empty server started, and answered for the copy.

**Fix.** A further machine refuses to start while it has the folder of another place. The first refuses while it has the proxy's folder, no archive and no `--hosts`. Each says what to do.
Until then the copy's server is silent, which an erasure reports: played again, the first case's deletion exited with 1, and the second's host did not start.

**Test.** `tests/archive/test_stranded_copies.py`.

**Cost.** One machine that is restored without its archive needs an empty folder `archive-0`, as it says.
