# Y2: After a split, a stream that had been taken over also got an `end`

State: fixed

Found by: not recorded; it showed in the explorer's splits.

**How it showed.** In 4 of the first 40 explored splits, and in seed 731041 for a client that had every frame of it.

**Cause.** One side ended the stream, and the other took it over. Neither could know, and both notices are true of their side.

**Fix.** A client is sent no `end` of a stream that is taken over, unless that stream went on for over a second and is sent whole.

**Test.** `tests/gateway/test_both_sides.py::test_a_stream_that_was_taken_over_gets_no_end_though_the_other_side_of_a_split_ended_it`

**Cost.** None. The archive keeps both notices.
