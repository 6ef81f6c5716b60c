# N420: `micmesh listen` stopped at a link by voice, and exited with 0

State: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** Every node restarted. The talker went on at once in a linked stream, and `listen` had ended. That breaks P20 and P57.

**Cause.** `OneTalker` followed one plan id, and no `same_talker`. A new coordinator gives each talker a new plan id.

**Fix.** It follows every link. It keeps the last minute of others' frames, since a link comes after its stream's first ones, and gives the linked stream from where the last ended.
While the room has any stream, or the meeting is open, `listen` waits 30 s for a link. If a stream began meanwhile and none came, it names that stream.

**Test.** `tests/client/test_takeovers.py::test_listen_follows_a_link_to_another_plan_id_that_comes_after_its_streams_end` and the two after it.

**Cost.** `listen` exits 30 s after its talker has left, or 2 s after the meeting's last stream, where it was at once. It holds about 2 MB for each other talker. A wrong link makes it follow another person, as the names and exports do.
