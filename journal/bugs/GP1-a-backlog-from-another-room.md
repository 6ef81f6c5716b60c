# GP1: A phone that is carried out during an outage brings the other room's sound

State: partly fixed

Found by: a tester of the fixes to phones. The fix of [ED3](ED3-phones-lose-an-outage.md) caused it.

**How it showed.** All four phones were out of reach for 18 s, and one was in another room for 16 of them. 10 s of that room were in the streams, and displaced 11 s of the meeting.

**Cause.** The bridge looked for absent phones only in present sound.

**Fix.** It also looks at each second of a backlog, once all the devices that are catching up have sent it.

**What is left.** The first 2 s, as in [ED2](ED2-a-phone-was-carried-out.md). And all that a phone sends before two others have come back, since its backlog does not wait for theirs. Making it wait is the fix to try.

**Cost.** A phone that is found absent gives none of the rest of its backlog. The check runs on the bridge's main thread.

**Test.** `test_a_phone_that_was_carried_out_in_an_outage_gives_little_of_that`, with a strict expected failure for a phone that comes back first.

**Rerun.** In one run, one second had the other room's voice, and two of the meeting were missing.
