# XK7: A standby published a closed meeting's talkers again

State: fixed

Found by: a tester of the core

**How it showed.** A meeting of 9 s was closed, and the leader was killed 1.5 s later. The standby published each talker's whole stream again, with no link (7 of 7).

**Cause.** The plan still named them, and their saved streams had left the announcement. So it took them for talkers who had begun while no gateway led.

**Fix.** After a stop it begins no stream for a talker who has a stored one. Anything more that they said is fetched by the nodes' logs. A standby that has not yet read the archive cannot tell; that was not tried.

**Rerun.** The tester's script showed no repeated talker, in one run. It showed 0.8 s of [XK4](XK4-a-standby-added-speech-to-a-saved-meeting.md)'s open case.

**Test.** `test_a_standby_does_not_publish_a_closed_meetings_talkers_again`.
