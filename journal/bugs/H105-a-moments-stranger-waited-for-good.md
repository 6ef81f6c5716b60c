# H105: A presenter sounded like a stranger for 3 s, and that stream then waited in silence

State: fixed

Found by: a day of paired rooms. Keynote 940015 missed the 1 dB promise 473 times, and 813 times without words. 419c8d74 had no miss there.

**How it showed.** The presenter had two streams from 31 s on, and one was silent through all their turns.

**Cause.** While they walked, five segments in a row were unlike their voice. A stranger got the track and a stream, and lost the track again 2 s later.
That stream had carried 0.9 s of the stranger. This was too little ever to show that it was a double, and enough to [wait](../shared-places.md) for five minutes.

**Fix.** Unless the place has proved to be shared, a stream waits only if it has carried 2 s of its talker. [silent-doubles.md](../silent-doubles.md) has the rest of the rule.
The room has 0 misses and gains 9.5 dB, from 9.2.

**Test.** `tests/dsp/test_talkers.py::test_a_moments_stranger_at_a_seat_leaves_no_stream_waiting_there`.

**Cost.** The mistake about the voice is still made ([F4](F4-one-voice-becomes-two-people.md)), and now shows as changes of stream. That presenter has three, all linked.
