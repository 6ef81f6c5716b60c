# SA1: One slow server was worse than a dead one

State: fixed

Found by: a tester of saving, with real processes.

**How it showed.** With one server held to 120 kbit/s, `saved` stopped for up to 15 s, and a reader of history was live only after 37 s. With a takeover too, a client got no frame for 66 s.

**Cause.** Every question waited for all three servers, and a fetch always began at server 0, and gave up there.

**Fix.** [Nothing but upkeep waits](../slow-servers.md) for a third server that the others can do without. In the same story `saved` then stopped for 1.0 s, and the reader was live after 0.5 s.

**Cost.** A reader still waits for a slow server while either other is unsure.

**Test.** `tests/archive/test_slow_servers.py`
