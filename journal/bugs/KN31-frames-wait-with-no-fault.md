# KN31: Frames come up to 9 s late with no fault

State: open

Found by: [the independent check of the promises](../promise-checks.md).

**How it showed.** In most checks, up to 780 frames were withheld with no fault. None was lost.

**Cause.** Not traced, and no fix was tried. First words that are fetched are the suspect. A nameless remark comes about 4 s late by design.

**Test.** `tests/gateway/test_remarks.py::test_a_remark_comes_within_the_time_for_first_words` is an expected failure. It shows only that last case.
