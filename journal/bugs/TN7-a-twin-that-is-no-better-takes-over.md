# TN7: A twin deposes a leader that no node hears, and then emits nothing

State: fixed

Found by: a tester of the live path, on real processes

**How it showed.** For 25 s no node heard either gateway. A lone leader goes on by the archive's lease, with a silence of 0.1 s. With a standby the room was silent for 20 s.

**Cause.** There were two. A leader that said `is_deaf` was replaced, with no check that the nodes heard the standby. And a twin began as if the archive had failed it, so its first announcement forswore the archive's lease, which only keepers can undo.

**Fix.** A standby [keeps asking the nodes](../no-better.md), and replaces a leader that lives only if they answer. That holds for the slow way too.
A twin inherits its leader's leave to lease from the archive. If no node has answered it, it also does not begin anew the 4.8 s for which a leader waits to be relieved.

**Cost.** Eight small datagrams a second in a room with a standby.

**Test.** `tests/gateway/test_twins_that_would_do_no_better.py`, the first three.
