# TK6: An erasure destroyed remarks from a time with no stream

State: fixed

Found by: a tester of the fix of TK2, on real processes.

**How it showed.** Two people said a word before any stream was open. A later talker was erased at once, and both words were in no stream.

**Cause.** An erasure takes every moment that the archive lacks, and the gateway did not count those remarks as owed.

**Fix.** They are owed unless a live stream has their moments, so the search waits for them.

**Test.** `tests/gateway/test_remarks.py::test_a_remark_at_a_time_with_no_stream_is_owed_so_that_an_erasure_waits_for_it`. The find's script held, once.

**Cost.** In an open meeting with no stream, or only new ones, an erasure waits about 4 s.
