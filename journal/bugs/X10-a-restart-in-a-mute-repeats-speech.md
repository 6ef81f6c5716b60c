# X10: A gateway that restarts in a mute publishes earlier speech again, and links nobody

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850002-at-dfdfa36), with seed 850002.

**How it showed.** In [the check of seed 850002](../promise-checks.md), a gateway was killed 3 s into a mute, just after an outage of the archive. After the unmute, each of four talkers' last 30.7 s
came again, live and in the archive, in a new stream of fallbacks. No link joined those streams, or the talkers' next ones, to their earlier ones. Nothing was lost.
The checkers look for repeats only among linked streams, so they reported only the missing links.

**Cause.** A mute ends every stream, and an ended stream leaves the announcement once it is saved. `Inheritance` learns of ended streams only from the announcement. So the next gateway takes each talker in the plan for
one who has had no stream, and `Streams._first_owed_slot` goes back to their birth if that is under 30 s ago. Else it goes back to the start of the gateway's absence, if the plan is noticed by then.
That start is the announcement's `needed_from_slot`, which also covers frames that wait for the archive; by reading, this gave the 30.7 s.

0b20f5c lacks the link too, but repeats nothing, since it refused all sound from before a mute. **The repeat came with [A2](A2-a-mute-in-an-outage.md)'s fix**, which mended a loss of speech.
In a stubbed room, erased moments came again only as `lost` frames.

**Fix.** Once a meeting has been muted, a gateway notes how far each talker's ended streams reach in the archive. Their next stream is linked to the last of those, and begins no earlier than its end.
So that it knows of them with the archive away too, the announcement keeps the `end` of each talker in the plan who has no stream. A talker whose unmute it has missed goes on from that unmute. A first form went on noting after the close, and linked a talker into the next meeting.

**Test.** `tests/gateway/test_owed_sound.py::test_a_gateway_that_restarts_in_a_mute_does_not_publish_the_sound_from_before_it_again`, and the four after it.

**Cost.** A muted room's announcements are about 50 bytes longer for each talker.
