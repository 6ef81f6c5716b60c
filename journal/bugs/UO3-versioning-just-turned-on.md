# UO3: A deletion ended in a bucket that had just become versioned

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** `archive delete --all` exited with 0, and 480 of 700 frames could be read from old versions.

**Cause.** The sweep believed a trial that was up to five minutes old.

**Fix.** Each sweep ends with a new trial.

**Cost.** Up to three requests for each sweep.

**Test.** `tests/archive/test_buckets.py::test_no_sweep_of_such_a_bucket_is_called_done`
