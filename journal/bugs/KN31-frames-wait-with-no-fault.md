# KN31: Frames come up to 9 s late with no fault

State: open

Found by: [the independent check of the promises](../promise-checks.md).

**How it showed.** In most checks, up to 780 frames were withheld with no fault. None was lost.

**Cause.** In two calm rooms on virtual time, every late frame past a stream's first 3 s was a nameless remark's, up to 5.3 s old. A remark waits 2.5 s to see whether it is a new talker's first words.
Five rooms of the audit (seed 910001, aimed) had three such spells away from any fault. One was nameless; the others, of 172 and 34 frames, were not traced.

**An attempt failed.** Remarks were fetched without that wait, and the log was read four times a second. They came within 3.3 and 2.8 s. But 4.8 and 3.5 s of 18 then came twice, against 0 and 0.4.
No fix can bring them within 250 ms: the tracker needs a window of 512 ms to hear a remark at all.

**Test.** `tests/gateway/test_remarks.py::test_a_remark_comes_within_the_time_for_first_words` is an expected failure. It shows only that last case.
