# K6: A deletion was answered as done, and was not

State: fixed

Found by: the review of 0b20f5c, in its part on the trial patches.

**How it showed.** With the room ten minutes ahead of the servers, the tombstone stopped at the newest saved frame, and 16 of 16
frames that keepers handed over later stayed. Servers that were behind also held up expiry, with no alarm.

**Cause.** The first fix for B5 cut every tombstone at the servers' time, and the proxy took the order for done.

**Fix.** The proxy's tombstones are not cut. An order of which some is only withheld gets 409. Where a deletion had to name its
streams, the proxy looks for others every 10 s, for a week after the close. A gateway that was cut off is told of a deletion
even after it is done. An erasure that has waited for five minutes, and an expiry that is held up, raise `erasure_held`.

**Test.**
`tests/proxy/test_destroying.py::test_a_deletion_covers_sound_that_is_saved_later_though_the_room_is_ahead_of_the_servers`,
`tests/proxy/test_destroying.py::test_sound_that_a_keeper_hands_over_after_a_deletion_in_a_blind_span_does_not_go_unnoticed`,
`tests/proxy/test_destroying.py::test_after_an_outage_a_meeting_raises_an_alarm_and_expires_once_the_proxy_has_run_for_its_retention`,
`tests/proxy/test_destroying.py::test_an_erasure_that_is_held_up_raises_an_alarm`

**Cost.** A deleted meeting's file, without its title and talkers, stays for as long as it is watched.
