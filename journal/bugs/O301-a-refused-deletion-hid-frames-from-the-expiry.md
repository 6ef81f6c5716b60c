# O301: Frames that a refused deletion had taken outlived their expiry on a keeper

State: fixed

Found by: the seeded stories of whole meetings, in a run of `.ci/run`

**How it showed.** In seed 4 with real servers, a keeper still had 28 frames after their meeting and the room's retention had both expired. A new file in the proxy's folder had changed which story that seed draws.

**Cause.** `archive delete` had removed those frames from three full servers to make room for its tombstone, which they still refused. Stations are told how far each term has expired by the frames that the archive removes, and these were gone. The meeting was a forgotten one, whose expiry names only streams that the archive has.

**Fix.** The last summary among a page's expired segments also says how far each term has expired.

**Test.** `tests/life/test_life.py::test_a_story_with_real_servers_keeps_every_promise`.

**Cost.** One more segment is read for each page that expires.
