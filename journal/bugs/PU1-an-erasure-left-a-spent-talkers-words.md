# PU1: An erasure left what a spent talker had said in a jam

State: fixed

Found by: a tester of [the purse](../breaking-the-purse.md). It came with 06df9a66, and was in no release.

**How it showed.** A jam spent a resting talker's stream, and they then spoke. Their words went out in the other talkers' bare microphones. Their erasure neither destroyed nor withheld those moments.
After a real erasure in a room with a jam of 30 s, 3.6 s of them were still served, and at ec6774fb none.
The search was also run on two rooms' records. It left 0.1 to 3.5 s for each of five talkers in a real one, and up to 3.9 s on virtual time.

**Cause.** An erasure doubts the frames of its talker's streams that nobody judged, and [a spent talker has none](PU2-a-spent-talker-has-no-stream-in-a-jam.md). It took the time without a stream for a rest, though no head had said so.

**Fix.** Where another talker's stream is a bare microphone that nobody judged, that time is in doubt if the erased talker was awaited: between their spent stream and their next, or in the rest of the jam in which their last one ended. Both records then leave none of it, and nor did two real erasures.

**Test.** `tests/archive/test_moments.py::test_the_rest_of_a_jam_in_which_their_stream_was_spent_is_in_doubt`, and the two after it.

**Cost.** Such an erasure withholds the whole jam until a person decides, as at ec6774fb.
