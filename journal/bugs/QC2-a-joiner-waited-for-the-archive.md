# QC2: With the archive away, a client that joined between two takeovers got nothing

State: fixed

Found by: a tester of the core.

**How it showed.** The client had kept up. After the second takeover it got no frame, on an open connection, until the archive was back. Older clients got all 780.

**Cause.** The new gateway repeats the link that its predecessor could not save. A client that had not met that link's earlier stream counted as endlessly behind.

**Fix.** Such a link holds up no client that names frames of the link's own term, or of a later one. One that has met the earlier stream is still held to its count.

**What is left.** By reading, a client that joined after the first takeover and has had no frame at all still waits for the archive. Nothing is lost by that.

**Test.** `tests/gateway/test_resuming.py::test_a_link_that_the_last_gateway_could_not_save_holds_up_only_a_client_that_may_lack_its_frames`.
