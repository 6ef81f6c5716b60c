# FA2: A slow server was left out, though its store was needed

State: fixed

Found by: a tester of [SA1's fix](SA1-one-slow-server.md), which caused it, with real processes.

**How it showed.** One server answered 0.4 s late, and another's store was away. Older sound could not be read.

**Cause.** The slow server was left out for the other two's NATS, before their stores had been asked.

**Fix.** If a store then fails or has nothing, a copy is bad, or a correction is missed, the reading is made again, and waits for all three.

**Cost.** Such a reading is as slow as that server.

**Test.** `tests/archive/test_slow_servers.py::test_a_slow_servers_store_is_read_if_anothers_is_away`
