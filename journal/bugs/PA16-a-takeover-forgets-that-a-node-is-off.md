# PA16: A takeover forgets that a node was marked as off

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A dead node was marked as off, the room was muted, and the leader was killed. The mark was lost at each takeover.

**Cause.** Only the leader's memory has the mark.

**Left to try.** Give it to the twin in the mirror, or store it.

**Test.** None yet.
