# BA2: A stop of `current` that was given up can still reach the next meeting

State: open

Found by: a tester of [the fixes of access and stops](../breaking-the-clearance.md). It comes with [DN4](DN4-a-hang-up-cancelled-a-stop.md)'s fix.

**How it showed.** A mute of `current` was given up at a paused proxy, or on a cable that lost its packets. It arrived after the next meeting had been opened, and muted that.
A close whose whole connection arrived only then, as from a relay that had stood still, closed it. Version 0.5.0 dropped all of these.
By reading, a late close also mutes the next meeting if its proxy still cannot reach the gateway.

**Cause.** The request names no meeting and no time. The late close has the very bytes of a new one from a panel that never waits for answers. The late mute may have been sent after the opening.

**Fix.** None. [BA1](BA1-a-given-up-close-ended-the-next-meeting.md)'s rule would refuse the mute too, but a wrong refusal records people who asked for silence, and a wrong mute is seen on the page and can be undone.
Undoing DN4's fix would drop every stop of such panels again. A stop that names its meeting by its id never closes another.

**Test.** Two cases of `tests/proxy/test_stops_hold.py::test_a_stop_that_was_given_up_on_its_way_does_not_reach_the_next_meeting` are expected failures.
