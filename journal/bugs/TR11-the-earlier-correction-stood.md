# TR11: A correction lost to an earlier one from a clock that was ahead

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** With the gateway off and one proxy's clock 30 s ahead, the earlier words stood.

**Cause.** The version came from a cached transcript and the clock.

**Fix.** Each correction first reads the servers, and takes a version above all that they have.

**Cost.** A correction reads its meeting's texts again.

**Test.** `tests/proxy/test_readings.py::test_a_correction_outbids_an_earlier_one_from_a_clock_that_is_ahead`

**Rerun.** The tester's script no longer showed it, on real processes.
