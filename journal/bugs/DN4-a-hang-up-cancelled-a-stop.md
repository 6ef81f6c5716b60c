# DN4: A mute was dropped if its sender did not wait

State: fixed

Found by: a tester of the design and its libraries

**How it showed.** 29 of 30 whole, valid mutes did nothing when their sender closed, or shut only its own side. The access log had no line.

**Cause.** The end of a connection cancelled its request.

**Fix.** A mute or a close that has been read whole is served through a transport that hides that end. Under TLS the copier hands over what it has
read before it reports the loss. A start is still dropped. So is a close of `current` that may have waited in a stalled proxy since before that
meeting.

**Test.** `tests/proxy/test_stops_hold.py`.

**Cost.** A stop of `current` that was given up could now reach the next meeting. [BA1](BA1-a-given-up-close-ended-the-next-meeting.md) mends that for a close that
the network has delayed, and [BA2](BA2-a-given-up-stop-reaches-the-next-meeting.md) is what is left.
