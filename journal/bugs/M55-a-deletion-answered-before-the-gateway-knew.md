# M55: A deletion was answered before the gateway had been told

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 74047 of [the stories](../life.md). The proxy's folder was restored just after a deletion had been answered, and a client got 28 of its frames from the gateway's memory.

**Cause.** The gateway was told only in the next second, or when a client came.

**Fix.** It is told before the answer. One that does not answer then learns it from the archive, or from the folder.

**Test.** `tests/proxy/test_old_folders.py::test_a_gateway_has_been_told_of_a_deletion_by_the_time_that_it_is_answered`.

**Cost.** The answer waits for the gateway, for up to 0.8 s if that is silent.
