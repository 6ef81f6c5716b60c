# OR8: A meeting that was put on the poster showed what had been said before

State: fixed

Found by: a tester of the change to who may take an order, as a lead

**How it showed.** With real servers, the poster's first message had the lines from before `--poster`.

**Cause.** All links share one feed, which began anew only when a meeting stopped being private.

**Fix.** It also does when the meeting is put on the poster. Other live readers lose those lines too. The transcript keeps them.

**Test.** `tests/proxy/test_second_thoughts.py::test_what_was_said_in_private_stays_off_the_rooms_links_once_the_meeting_is_public`.
