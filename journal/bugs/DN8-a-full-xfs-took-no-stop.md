# DN8: A node with a full XFS disk needed 42 tries to write a stop

State: fixed

Found by: a tester of the design and its libraries

**How it showed.** It confirmed no mute until then. An erasure's new file and its note were refused.

**Cause.** The node freed only the bytes that it would write, and XFS makes no file with less than about 170 kB free.

**Fix.** Such a write is tried again with 256 kB more of the reserve each time, and the reserve then takes back what is left. Writing stops in place
was the other choice; it would have changed a stored format, and not helped erasures.

**Test.** `tests/trust/test_full_xfs.py`, on a real XFS.

**Cost.** None. Another program that is writing at that very moment can take the freed room.
