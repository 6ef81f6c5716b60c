# WB1: A talker who walks to another's seat and back takes over that person's stream

State: partly fixed

Found by: keynote 710005 of `benchmarks.stalled_rooms`, with no stalls.

**How it showed.** That room had 99 misses of the 1 dB promise, and gained -17.9 dB. It is older than the changes for stalls: 8fe20517 has 100 misses, and -13.7 dB.

**Cause.** The second talker's stream had carried 1.4 s of them. At 26 s the presenter was heard at their place, and the two streams swapped tracks. By then the short one had 0.9 s of the presenter.
At 37 s the presenter was heard at the first track again, and it got 0.9 s more. A stream belongs to whom it has carried most, so both were now the presenter's, and the one that had the track kept it.
The presenter's own stream ended, and the two were linked. When the second talker spoke again, at 49 s, the stream that had begun with their voice was silent.

**Fix.** A stream yields the track to another of the same person, if it has under 2 s of them, that is under 70% of it, and the other has 2 s or more. It then ends, and nothing is linked to it.
The room now has 2 misses. Its gain is still -11.5 dB: the second talker's best microphone is at 31 dB, and about 3 s of their turns are in no stream.
Of three stalled rooms with bursts, one went from 68 misses to 24 (panel 710006, draw 2). The others kept their 44 and 25.

**Open.** If the other has spoken only one short turn, the likeliest hypothesis can drop it when the walker comes back, probably as a noise. Their stream then looks pure, and is taken over as before.
Preferring every stream of 2 s to a shorter one should mend that, but changes how all doubles end, and was not tried.

**Test.** `tests/dsp/test_talkers.py::test_a_talker_who_comes_back_does_not_take_over_the_stream_of_one_who_has_said_little`.
The rest is `tests/dsp/test_talkers.py::test_nor_that_of_one_who_has_spoken_only_once` (an expected failure).

**Cost.** The short stream ends, so its talker's next words open one that is not linked to it. No paired rooms were played.
