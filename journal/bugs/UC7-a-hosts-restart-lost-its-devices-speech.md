# UC7: A restart of `micmesh host` lost speech that its devices had

State: partly fixed

Found by: a tester of clients

**How it showed.** A host with three thin devices was stopped, and started 5 s later, while people spoke. The last 2 to 3 s of the outage were in no stream, and the export called itself whole (7 of 7).
While this was being fixed, a worse case showed: if nobody had a stream at the stop, the whole outage was lost.

**Cause.** A gateway fetched an inherited talker only until 3 s before the new time base, while the new coordinator's log begins with that base. Plain nodes have no sound there, but devices do.
And it asked for a second look at the outage only if some node remembered the last gateway, which none does after a host's restart.

**Fix.** An inherited talker is fetched up to the time base's start, if that is under 30 s ago, as on a host. Without that bound, a gateway that was back 450 s after its nodes published frames that were not their node's sound of that date.
With no announcement, the gateway looks back to its predecessor's last trace: a stored frame, or a reading of its clock in the orders.
It does not if the archive has an open stream that its journal lacks. A first version did, and repeated 2.5 s that keepers then handed over ([UO8](UO8-a-closed-meeting-got-speech-twice.md)).

**Cost.** Up to 3 s more of a bare microphone in each inherited talker's stream. The second look takes as long as the outage, and up to 15 s more, and the meeting is not saved until it ends.

**Open.**

- No second look reaches back over 70 s, though devices keep 120 s. The expected failure shows this.
- On three overloaded cores, with nobody in a stream at the stop, the second look fetched the outage in only 1 of 3 restarts. The others lost 13 and 16 s.
- With talkers in streams, the outage itself came in all 7 such restarts, but 6 lacked 0.5 to 5.5 s just before the first new stream. So the tester's script still fails.

The last two were not traced, for lack of time, and have no test. A guess is that the new bridge places its devices late, and gives up their backlog.

**Test.** `tests/gateway/test_sound_before_a_time_base.py`. Its nodes have no such sound, so it checks what the gateway asks for.
