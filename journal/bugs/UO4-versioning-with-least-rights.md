# UO4: A versioned bucket passed its trial if its versions could not be read

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** With credentials that lack `s3:GetObjectVersion`, a versioned bucket was given sound, and kept it after a deletion that exited with 0.

**Cause.** Any error in reading the trial's version was taken to mean that it was gone.

**Fix.** Only a 404 means that.

**Cost.** A service that gives version ids, keeps no versions and refuses to say so is taken for a versioned one.

**Test.** `tests/archive/test_buckets.py::test_a_bucket_that_keeps_what_is_deleted_is_given_no_sound`
