# WK37: A gateway's reading could end early with no gap

State: fixed

Found by: a reader of the promises. It was then shown with servers in memory.

**How it showed.** One server missed some frames, a second lost its disk, and the third was silent. A client's history lacked those frames, and nothing said so.

**Cause.** A gateway gave its clients whatever two servers had. [N62](N62-a-tombstone-on-a-silent-server.md) had the same cause.

**Tried.** Refusing the whole reading. After a power cut with one dead server, a resuming client then got nothing, not even live sound, so that was undone. A new event for doubt was not built: clients that ignore it would stay wrong.

**Fix.** Earlier gateways' frames leave only if all three servers answer, or two are sure. Until then the client is owed them, as it is a hole, and gets the plans, the links and the present. It waits altogether only if it asks for the whole history, or if it has been long away and its query could not later show that it lacks whole streams.
The ledger's extents tell two wiped servers from a room that began with a server dead.

**Cost.** With one server away and another restarted, older history waits until the third, or an empty one, is up. `archive_stale` says so.

**Test.** `tests/gateway/test_unvouched_history.py`
