# GP1: A phone that is carried out during an outage brings the other room's sound

State: fixed

Found by: a tester of the fixes to phones. The fix of [ED3](ED3-phones-lose-an-outage.md) caused it.

**How it showed.** All four phones were out of reach for 18 s, and one was in another room for 16 of them. 10 s of that room were in the streams, and displaced 11 s of the meeting.

**Cause.** The bridge looked for absent phones only in present sound.

**A fix that fell short.** It looked at a backlog while giving it. That left the first 2 s, and all that a phone sent before two others had come back.

**The second fix.** Sound that is over 2.5 s old reaches a node only once it has been compared with the other devices' sound of that time (`bridge/vetting.py`). A second from elsewhere is dropped, with the one on each side.
A backlog waits up to 10 s for devices that were lost in the same outage, which to a new bridge are all that have a seat. If they do not come, lively sound that no other device bears out is dropped, unless the room has only two.

**Its cost.** If some phones never come back, the room is 10 s later. If only one of several phones has a backlog, its speech is lost, and the export says so.
The comparison runs on the bridge's main thread. A room of one or two phones cannot tell which has left, live or late ([ED2](ED2-a-phone-was-carried-out.md)).
In twelve simulated rooms with no fault, nodes got no less sound than before.

**Phones that come back singly.** A backlog with no witness was erased, so it could not bear out the next, and the outage's speech was lost. The bridge now keeps such sound aside for two minutes, as a witness only. A second look also takes loud sound that only one node has.
That costs up to 8 MB for each of two phones. And two that left together now bear each other out even if they come back far apart. `test_phones_that_come_back_singly_and_far_apart_lose_no_speech` shows the fix.

**What that left.** Two phones that left together, and came back over 10 s before the rest, bore each other out.
A wait of 105 s mended that, but caused [HS2](HS2-held-sound-dies-with-the-bridge.md) and [HS4](HS4-a-new-bridge-waited-for-phones-that-had-left.md), which take only ordinary faults.

**Fix.** There is a third verdict. A backlog is served only if every phone, or its echoes, bear it out. It is dropped only if others have the room's sound. Otherwise it is saved and withheld. [The decision](../unproved-sound.md) has the options and their figures.

**Cost.** A person settles those doubts. One phone that does not bring its part of an outage puts most of it in doubt.

**Test.** `test_a_phone_that_was_carried_out_in_an_outage_gives_nothing_of_that`, and those after it in `tests/phones/test_backlogs.py`. `tests/phones/test_unproved.py` follows a doubt to the archive and the room track.

**Rerun.** On a real host, with the absent phone back 4 s before the others, no second had the other room's voice, and none of the outage's speech was missing. Nor was any when one phone of four never came back.
The tester's script had to send what a sender answers to orders, which now carries all sound.
