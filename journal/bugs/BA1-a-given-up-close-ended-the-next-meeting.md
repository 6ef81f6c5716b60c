# BA1: A close that was given up ended the next meeting

State: fixed

Found by: a tester of [the fixes of access and stops](../breaking-the-clearance.md). [DN4](DN4-a-hang-up-cancelled-a-stop.md)'s fix had caused it, and no release had it.

**How it showed.** A panel connected and sent `close` for `current`, and its packets were lost for a few seconds. It gave up. Staff closed that meeting and opened the next.
The panel's kernel then delivered the request, which closed the new meeting: 4 times of 4, also with a key. Version 0.5.0 dropped it each time.

**Cause.** A stop now outlasts its connection. The proxy allowed for its own stalls, and not for the network's.

**Fix.** A close of `current` whose sender has gone is refused if the meeting was opened after its connection was accepted. It first asks the gateway, even one that was silent
when last asked. Without that, a proxy that had been cut off too closed the old meeting again, which muted the new one, 3 times of 3.

**Test.** `tests/proxy/test_stops_hold.py`: `test_a_stop_that_was_given_up_on_its_way_does_not_reach_the_next_meeting`, and the test after it.

**Cost.** While the gateway is silent, such a close waits for one request to time out. It still holds from when it arrived. A panel that connects before an opening, sends its close
after it and does not wait for the answer, closes nothing. [BA2](BA2-a-given-up-stop-reaches-the-next-meeting.md) is what is left.
