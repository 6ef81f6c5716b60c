# TV5: A node's return after a takeover makes every node write its sound

State: open

Found by: [a run of the whole venue](../where-the-time-goes.md#after-the-work-on-stalls).

**How it showed.** Every room had a takeover at 95 s, and a killed node that came back at 100 s. From then until 103.5 s, the twelve rooms on quiet machines had 26% of their frames degraded and 6% late. Other returns cost far less.
In a stubbed room, all six nodes write after such a return, and none does without the takeover.

**Cause.** By reading, it is what is left of [the second wave](../twin-cost.md). A new leader gives up the old slots of the room track that its predecessor needed no more. It cannot tell which of them a silent node may have, so it needs them all again when one returns. It then seems far behind, and nodes write for it.
That the writes are what spoiled the venue's frames is inferred.

**Left to try.** The leader could tell its twin which slots are stranded. Simply not reopening them would lose what only the silent node has.

**Test.** `tests/gateway/test_takeover_work.py::test_a_node_that_returns_makes_no_other_write`, whose case with a takeover is an expected failure.
