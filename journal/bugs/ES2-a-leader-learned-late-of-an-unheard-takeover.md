# ES2: A leader learned late of a takeover that it had not heard, and over 1 s was repeated

State: fixed

Found by: [the explorer](../who-leads.md#the-explorer), with `--twins` and seed 412064 at 6c43d320.

**How it showed.** A split came between a twin's roll call and its verdict, so it took over on the small side. The leader kept most nodes, and published for 1.16 s more. Its streams and their successors shared 1.2 s.

**Cause.** Only the archive could tell that leader, and the twin's term was there within 3 ms. But a leader with frames to store reads the servers' terms only every 1.5 s.
The roll call's window, which was first blamed, only makes the case likelier: a split can always follow the last evidence.

**Fix.** From 0.25 to 2 s after a leader last heard its standby, each of its requests reads the terms. In six scripted rooms 0.19 to 0.51 s is repeated. Before, in five, it was 0.19 to 1.47 s.

**Test.** `tests/gateway/test_unheard_takeovers.py`. It plays three phases of that routine reading, and one of them fails without the fix.

**Cost.** About six more readings of each server's state, whenever a standby falls silent.

**Not covered.** A leader that such a split also parts from the archive.
