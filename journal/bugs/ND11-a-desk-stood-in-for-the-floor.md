# ND11: After 45 s of an outage, a mixing desk stood in for the floor

State: fixed

Found by: a tester of [the farewell](../breaking-the-farewell.md). It came with 3ed3467f, and was in no release.

**How it showed.** On real processes, a wired node carried only the lectern, and five microphones were on the Wi-Fi. After 20 s of the lecture the Wi-Fi failed for 62 s, and three more people spoke.
All five came back with that sound. But 37 s of the 59 s of speech were not in `room.flac`, 12 s were in no file, and the export was `whole`. That breaks P23 and P164.
At 8fe20517 the same story lacked no speech. Each was one run. On virtual time, in two rooms of two with the lab's `desk_feed`, the whole question was taken from the desk.

**Cause.** A silent microphone was given up after 45 s if one in reach had heard its speech well. The desk was guarded against only while it scored best itself.
Once the lecture is loudest at a microphone on a table, the desk has "heard that place", and so stands in for every microphone that heard the lecture.

**Fix.** [That rule](../absent-microphones-earshot.patch) is taken out. Leaving out a known desk would not do: a far microphone also hears a loud lecturer, and not a quiet question. That case is from reading.

**Test.** `tests/gateway/test_standing_in.py::test_a_question_from_the_floor_in_a_long_outage_is_not_taken_from_the_desk`. The story on real processes then lacked no speech, in one run.

**Cost.** Microphones that lose their power hold a meeting up again, for 42 minutes or until they are marked as off ([ND10](ND10-microphones-that-are-collected-before-the-close.md)).
