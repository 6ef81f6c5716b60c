# RE1: A command that was too old advised emptying the archive

State: fixed

Found by: a tester of the upgrade from 0.4.1

**How it showed.** The `micmesh archive` of 0.4.1 was run against servers of 0.5. It refused format 5, and said to "export it with the version that wrote it, and start the servers empty". The archive was sound, and only the command was old.

**Cause.** The advice was written for format 1, and was given for every format but 2.

**Fix.** For a later format it says to install the later version. Versions that are already installed cannot be mended, so the changelog warns of their advice.

**Test.** `tests/archive/test_other_formats.py`.

**Cost.** None.
