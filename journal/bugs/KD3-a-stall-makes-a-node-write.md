# KD3: A stall of the machine can make a node write its sound

State: closed

Found by: its developer, when [the radio's draws changed](../keyed-draws.md).

**How it showed.** A room stalls for 8 s, which should add no work. In one room of eight a node made 2 to 6 writes of its sound, with the old draws as with the new. The test had played two seeds that made none.

**Cause.** Not traced. By reading, a node writes once the gateway is 6 s behind, and a stall can put it there.

**Fix.** None. Since [the purse](../the-purse.md), none of twelve rooms makes a write. Why was not traced, so it may only be rarer. Such writes lose nothing, and writing later would lose more in a power cut ([KN18](KN18-sound-that-no-node-had-written.md)).

**Test.** `tests/node/test_starvation.py::test_a_stall_puts_no_sound_on_the_nodes_disks`.
