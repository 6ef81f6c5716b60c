# B6, K8: `archive delete` said that it had deleted, and had not

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on the trial patches.

**How it showed.** On a machine five minutes behind, it printed "deleted 100 frames" and deleted none. The first fix failed when
the room's summary was empty.

**Cause.** The tombstone was cut at the archivist's own time.

**Fix.** It is cut at the newest frame, which the last pages' labels show as well as the summary, or at the servers' time if
that is later. The archivist's clock is not read.

**Test.**
`tests/archive/test_wrong_clocks.py::test_a_deletion_takes_all_of_the_past_and_none_of_the_future_whatever_the_archivists_date`

**Cost.** A few more requests for each deletion.
