# QO6: The proxy's children did not keep the old certificate

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** A renewal was in place that was not yet valid, or lacked its key. The attendees' server, which starts at its first visitor, then served it, or did not answer. So did the staff's port after its copier was killed.

**Cause.** Each process kept its own last good pair, and began with whatever the files had.

**Fix.** The proxy keeps the last good pair in a file in memory (`LastGoodPair`), and looks for a renewal each second. A child inherits that file and begins with it. It takes what is on the disk for a renewal. The key is written to no disk.

**What is left.** That needs Linux. A proxy that is itself restarted has only the files.

**Test.** `tests/proxy/test_monitoring_and_renewal.py`: the last two tests.
