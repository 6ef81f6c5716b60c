# KU13: A leader that no proxy reaches is not replaced

State: open

Found by: its developer, and a tester of the live path

**How it showed.** A leader lost both proxies, and still had the archive. No client was served, though the proxies reached the twin. The sound was saved.

**Cause.** A leader is of no use only if it reaches neither a proxy nor the archive.

**Left to try.** Hand over if the proxies reach the twin and not the leader.

**Test.** None yet.
