# LS1: Sound that was withheld beside a deleted stream could never be settled

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), seed 740009. It fails alike at f19b7a90.

**How it showed.** An erasure put a stream in doubt, so its speech was withheld in another talker's stream too. `micmesh archive delete` then deleted the doubted stream by its id. The other talker's 28 frames stayed withheld, and no doubt was listed.

**Cause.** What is withheld beside a stream was part of that stream's doubt, and a doubt is listed only while the archive has sound of its own stream.

**Fix.** Where the stream has been deleted, the rest is a doubt of its own, in every stream. Releasing it instead would have served what may be an erased talker's voice, with nobody's decision.

**Cost.** One more doubt for a person to settle.

**Test.** `tests/life/test_life.py::test_what_is_withheld_beside_a_suspected_stream_can_be_settled_after_that_stream_is_deleted`
