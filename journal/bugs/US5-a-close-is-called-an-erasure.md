# US5: A slow close is called an erasure

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** A close took 0.2 s to reach the gateway. `meeting close` said "An erasure is under way", the export "Silent in the export, as deleted", and `verify` listed `deleted` holes. That was 6 runs of 6. Nobody had erased anything.

**Cause.** `Recorder._erase_the_pause` rightly writes an `Erase` for the frames between a stop and its arrival. But its `why` is "deleted", and `Room.follow` counts it towards `erasing`.

**Left to try.** Give sound from after a stop a `why` of its own, which is no `erasing` and no hole.

**Test.** `tests/proxy/test_open_bugs_of_orders.py::test_a_close_that_is_slow_to_reach_the_gateway_leaves_no_gap_that_is_called_deleted` is an expected failure. It reads history's gaps, from which the export and `verify` take that word.
