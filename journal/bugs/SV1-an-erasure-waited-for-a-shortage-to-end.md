# SV1: In a starved room, an erasure after a takeover waited for the shortage to end

State: fixed

Found by: [a tester of the mirror](../breaking-the-mirror.md#not-the-mirrors), with real processes. It was noted on [O303](O303-a-starved-venue-ends-unsaved.md)'s page.

**How it showed.** After a takeover `owed_from` stayed put, once for over 200 s. An erasure waited, history lacked the frames that wait with it, and a client whose resume needed those got nothing for up to 130 s.

**Cause.** A starved tracker skips slots, and a starved room took no second look until it stopped listening. An erasure does not wait for such slots where a live stream spans them, but a takeover begins new streams.
So `owed_from` fell back to the first skipped slot, and stayed there for as long as the shortage and the meeting lasted. A closed meeting was likewise not saved while the next one listened. After 45 minutes its skipped slots would have become gaps.

On virtual time, each node waited 50 ms for a processor, and each refresh of a tracker took 0.5 s. `owed_from` kept within 2 s of the present until a takeover at 30 s. It then stood at 5.7 s to the run's end, at 120 s.

| Option | Outcome |
|---|---|
| Let a taken-over stream count as spanning those slots | Not built. A remark of the erased talker that the look finds later would be served. |
| Always look, however starved | Not built. Each refresh for the past is taken from the present, which then skips more. |
| Look whenever somebody waits for it | **Chosen.** |

**Fix.** The gateway tells the coordinator that the look is awaited if the room has stopped, as before, and now also if an unsettled slot holds up an erasure or an earlier meeting.

**Cost.** The two trackers then share the coordinator, and the look is only as fast as the shortage allows. In that room it went at a fifth of real time, so an erasure still takes minutes.
While it ran, 2 to 3% of frames were late, against 1% in the 14 s before. Calm rooms send the same bytes as before.

**Not shown.** The stalled resumes were not played again. A client that lacks withheld frames [waits for the search](../../docs/internals/orders.md#erasing-a-talker), which would explain them. The tester's runs are gone, so another cause is not ruled out.

**Test.** `tests/gateway/test_starved_second_look.py`. Both cases failed without the fix.
