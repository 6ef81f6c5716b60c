# PR4: A takeover with no frames was forgotten, since an announcement had space only for its end

State: open

Found by: [the independent check of the promises](../promises-0.5.md), with seed 751002.

**How it showed.** With the archive away, a wiped gateway took over four streams in doubt, and was killed 7 s later. Live clients had been told all four links, but history has only three.
No sound was lost, and the talker's streams are still joined by a plain link.

**Cause.** Such a successor has no frames, so [its link is kept in the record of its `end`](N200-a-takeover-with-no-frames-was-forgotten.md). An announcement names as many closed streams as fit, the newest first, so it can have that end without the link.
A gateway that learns the end from there never stores the link. With four stubbed talkers the first link was lost in four seeds of four, and none was if announcements had all closed streams, or none.

**Fix.** None yet. An announcement could have both or neither. That changes the radio's traffic, and so every seeded test, which was too much for a link that joins no sound.

**Test.** `tests/gateway/test_found_by_the_promise_check.py::test_a_takeover_with_no_frames_is_stored_though_the_announcement_had_space_only_for_its_end`, an expected failure.
