# KN42: `separate` can find one talker too many

State: fixed

Found by: a reading of the journal, at 7da82d50

**How it showed.** In 3 of 84 simulated rooms of four microphones and two or three talkers, there was a faint extra file. Each true talker still had their own. The room that once lost 1.2 dB was not looked for.

**Cause.** Not traced. The extra file sounds like one of the talkers, mostly while another speaks.

**Fix.** In rooms of up to four microphones, [who spoke when is decided anew](../small-rooms.md), from levels and voices together. A voice that is never the only one to sound, and has under 3 s of its own, gets no file. The test's rooms now pass; the other rooms of the 84 were not played again.

**Cost.** About 0.05 dB, in the mean of 30 rooms.

**What failed before.** Two attempts. Joining by voice at the end cannot work: the three scored log odds of 2.9 to 3.4 against their talkers, and five pairs of true talkers scored more.
Asking also that the file seldom sounds alone was no better. The three did so for 12, 20 and 36% of their sound, and a true talker with a like voice for 37%. Two people under one name are worse than a file too many.

**Test.** `tests/offline/test_library.py::test_four_microphones_give_no_more_talkers_than_there_are`.
