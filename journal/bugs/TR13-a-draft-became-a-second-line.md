# TR13: A leftover draft became a second line

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** After a gateway's restart and a change of the word list, a draft was finished 50 s after its line had been taken out.

**Cause.** Its line had come under a later id of the stream.

**Fix.** A leftover draft is dropped if another stream of its plan id has a line for its moment.

**Cost.** None.

**Test.** `tests/proxy/test_readings.py::test_a_draft_whose_line_came_under_a_later_id_of_its_stream_is_no_second_line`

**Rerun.** The tester's script no longer showed it, on real processes.
