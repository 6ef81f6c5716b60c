# S73: What a stolen gateway left in its archive stopped every honest successor

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#the-doors-a-second-time) of access, mutes and erased sound.

**How it showed.** In stubbed rooms. One malformed segment with a right checksum made the next gateway raise an exception as it read the archive. After a term or an epoch near 2^53, none led again.

**Cause.** A gateway believed whatever its room's archive had.

**Fix.** A malformed segment has nothing for a reader. An erasure that covers one is held up, with the usual alarm, since it might have sound. A term or an epoch from after the year 2174 is ignored.
A thief can still delete or fill its own room's archive.

**Test.** `tests/gateway/test_archive_faults.py::test_nothing_that_a_stolen_gateway_has_left_in_the_archive_stops_its_successor`.

**Cost.** None in an honest room. An archive with such a term no longer shuts out a gateway that has been replaced, so only the nodes do.
