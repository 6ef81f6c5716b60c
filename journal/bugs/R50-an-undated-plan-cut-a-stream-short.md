# R50: A plan that was made without room time cut a stream short

State: fixed

Found by: [a hunt for lost and repeated speech](../attacks.md#lost-and-repeated-speech) in stubbed rooms.

**How it showed.** In a stubbed room the gateway came back after 12 s, and then every node rebooted. Up to 6 s of speech that lay on their disks were in no stream.

**Cause.** A coordinator that has no room time yet counts its plans from slot 0. The gateway ended a stream at the first slot of the plan that ended it, and so at once, however far behind it was.

**Fix.** Such a plan ends a stream at the present.

**Test.** `tests/gateway/test_owed_sound.py::test_a_plan_that_was_made_before_its_author_had_room_time_cuts_no_stream_short`.

**Cost.** None.
