# KN45: A write that missed a server was called damage

State: fixed

Found by: a reader of the journal ([L8](L8-false-rot-after-an-erasure.md)). It was then shown with servers in memory.

**How it showed.** A gateway stored a segment in an old page on two servers, and died. The other gateway's scrub raised `archive_damaged`.

**Cause.** Nothing recorded whether the third server had ever had it, and NATS may drop a damaged copy by itself.

**Fix.** The scrubber remembers how many segments each page had when the servers were last alike. A server has rot only if it lacks more than have come since.

**Cost.** A late segment that rots before the scrubber has first seen it is mended with no alarm.

**Test.** `tests/archive/test_missed_writes.py`
