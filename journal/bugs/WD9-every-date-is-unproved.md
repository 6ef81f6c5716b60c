# WD9: By default every frame has `date_unproved`

State: open

Found by: a reader of the documents

**How it showed.** The flag says that a frame may be late with no `late`. It is on every frame unless the nodes have `--card-delay-ms`, and on every frame from a disk. So by default it tells a client nothing.

**Cause.** A delay that all cards share cannot be heard ([G8](G8-the-survey-misfires.md), [G10](G10-missed-card-delays.md)), and the flag stands in for a default.

**Left to try.** Take a card's delay from its driver, and flag only what is in doubt beyond that.

**Test.** `tests/gateway/test_open_bugs_of_the_record.py::test_a_plain_rooms_frames_are_not_all_flagged_as_of_an_unproved_date` is an expected failure.
