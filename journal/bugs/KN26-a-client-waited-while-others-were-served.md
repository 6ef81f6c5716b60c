# KN26: A client got nothing for 17 to 29 s while others were served

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seeds 890002 and 950001.

**How it showed.** It came again in seed 582002. A steady client got no frame for 19 s after a takeover, while the lab's recorder got them. The archive was away for just that time.
Of 19 such waits of over 2.5 s in twelve rooms, nine were outages of the whole archive. The others, of 3 to 10 s, were on starved cores, where a reading of the archive takes that long; those were not traced one by one.

**Cause.** That client says only `from=`, and lacked a frame of the dead gateway. It may then lack a plan too, which only the archive has. The successor's frames would hide that at its next resume, so it waits. The recorder gives `epoch=`, and goes on live if it lacks under a second.

**Why it stayed.** It cost time, and nothing is missed. A limit of 2 s would trade that for plans that never come as `groups`, since epochs must not fall.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_is_one_frame_behind_at_a_takeover_stays_live_while_the_archive_is_away`, also with only `from=`.

**An attempt failed.** Such a client was let go live, as one with `epoch=` is (the commit "Try letting a client with only from= go live while it is behind", which has the test).
In 100 drawn stories with up to three plans in the dead gateway's last second, it was live in all, where it had been in none, and missed no frame and no plan. But in one its plans went 1, 2, 3, 2, 3. That breaks P2, so the next commit takes it back.

**Fix.** That attempt was right, and the one story had found a fault in the pacing of plans. Two plans were stored at one instant, and a frame captured 76 ms later sent both out.
A resume from that frame could not count on either, since it allows 100 ms, and so sent both again. Of the plans in that window, a resume now sends all but the last as `earlier_groups`.
The 100 stories are `tests/gateway/test_positions.py::test_a_client_with_only_from_that_goes_live_at_a_takeover_misses_nothing_of_the_last_second`.

**Cost.** None was found. A client that lacks over a second still waits for the archive, whatever it says. So does one with only `from=` that may have missed a whole gateway.
