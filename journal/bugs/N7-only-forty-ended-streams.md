# N7: Of the streams that came and went in a long outage, only the last 40 were fetched

State: fixed

Found by: a tester of saving and failover.

**How it showed.** The gateway was dead for ten minutes, while one person lectured. Each pause ended their stream, and the first 50 s of their speech were in no stream.

**Cause.** Nodes remembered only as many ended streams as one datagram names.

**Fix.** They remember 1,000, and tell them in turns. The gateway fetches 40 at a time, the oldest first, and has the nodes keep the sound of those that wait.
Most of those streams are still not linked, since a plan repeats only its last 8 links. That is a case of [H2](H2-A12-a-link-was-never-told.md).

**Test.** `tests/gateway/test_owed_sound.py::test_every_stream_that_came_and_went_in_an_outage_is_fetched_though_one_datagram_cannot_name_them`.

**Cost.** Keepers tell for longer after such an outage.
