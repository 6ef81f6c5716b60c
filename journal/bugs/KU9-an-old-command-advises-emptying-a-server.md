# KU9: An older `micmesh archive` advises emptying a server of a newer format

State: fixed

Found by: a reader of the known bugs

**How it showed.** The command of 0.4.1 gives that advice for a server of format 5. Whoever follows it loses that copy.

**Cause.** The message did not tell a newer format from an older one.

**Fix.** Since 0.5 it says to install the later version. Nothing can change 0.4.1, so the changelog warns of it.

**Test.** `tests/archive/test_other_formats.py`.
