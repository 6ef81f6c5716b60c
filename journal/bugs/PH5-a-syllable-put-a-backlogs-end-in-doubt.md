# PH5: A syllable put the end of a backlog in doubt

State: fixed

Found by: a chance failure of `tests/phones/test_restarted_host.py`

**How it showed.** Three phones lay on one table, and were out of reach when the meeting closed. The last 1.8 s of their backlog were withheld, as made with a phone that may have been in another room. So there was no export until a person had settled that.

**Cause.** A backlog is vetted in segments of 1.024 s, and the close cuts the last one short. If that leaves only a syllable, two near phones may match while the third does not. No party then has every phone, so that segment and the one before it are withheld.
In the test's room, 250 whole segments all had one party. Of the same segments cut to 80%, 60%, 40% and 25%, a pair was split off in 2, 5, 5 and 8.

**Fix.** A segment that is cut short is judged by the whole segment's length of sound that ends with it (`bridge/vetting.py`). A phone that leaves within a backlog's last second may go unnoticed, as it already did if the close fell on a segment's end.

**A wrong guess.** That it would do to count the missing part as quiet, so that a syllable is no talk. That left 2, 3, 3 and 0 of those splits.

**What is left.** A new bridge's first segment is cut short at its start, and is judged as it is. Cut likewise, a pair was split off in 1, 0, 1 and 5 of 250. A last segment is also judged as it is, if some phones brought theirs much earlier.

**Test.** `tests/phones/test_backlogs.py::test_nor_is_its_end_if_the_close_leaves_only_a_syllable_in_the_last_segment`. Without the fix it withholds the same 1.8 s.
