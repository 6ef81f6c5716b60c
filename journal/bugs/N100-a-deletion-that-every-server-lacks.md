# N100: The proxy dropped a deletion once three servers answered, though none had its tombstone

State: fixed

Found by: a tester of N62's fix.

**How it showed.** With real processes, a meeting was deleted while one server was off. The other two then lost their disks, and everything started again. The proxy removed its order, and history served all 319 frames.

**Cause.** It only swept the servers, and took their answers to mean that they had the tombstone.

**Fix.** Before that sweep it stores again whichever of its kept tombstones the archive lacks. While a server is off it keeps all of an order's, and not only the last 100.

**Test.** `tests/proxy/test_destroying.py::test_a_deletion_is_carried_out_again_if_the_only_servers_that_had_it_lose_their_disks`.

**Cost.** One more look at the archive every 10 s, while a server is off after an erasure.
