# PA16: A takeover forgets that a node was marked as off

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A dead node was marked as off, the room was muted, and the leader was killed. The mark was lost at each takeover.

**Cause.** `OffNodes` is neither stored nor handed over, since a gateway cannot know what was heard while it was away. But a twin was not away.

**Left to try.** Give the marks to the twin in the mirror.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_node_that_is_marked_as_off_stays_so_after_a_takeover` is an expected failure.
