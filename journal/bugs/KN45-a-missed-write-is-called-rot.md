# KN45: A write that missed a server was called damage

State: partly fixed

Found by: a reader of the journal ([L8](L8-false-rot-after-an-erasure.md)). It was then shown with servers in memory.

**How it showed.** A gateway stored a segment in an old page on two servers, and died. The other gateway's scrub raised `archive_damaged`.

**Cause.** Nothing recorded whether the third server had ever had it, and NATS may drop a damaged copy by itself.

**Fix.** The scrubber remembers how many segments each page had when the servers were last alike. A server has rot only if it lacks more than have come since.

**Cost.** A late segment that rots before the scrubber has first seen it is mended with no alarm.

**Test.** `tests/archive/test_missed_writes.py`

**What is left.** That cost is a missed alarm, which `tests/archive/test_union.py` once demanded within 100 s. Its old form is back as an expected failure (`test_a_copy_that_a_server_drops_before_any_scrub_has_seen_it_is_taken_for_rot_within_100_s`).
The servers hold the same segments in both cases, so only a record of which servers acknowledged each write could pass both tests. No sound is lost, since the copy is mended.

**A second reading** asked whether NATS itself could tell. With nats-server 2.15.1, a bit was flipped in one of 53 messages.

| When | What the server did | Its `lost` in the stream's state |
|---|---|---|
| While it ran, or after an orderly stop | Kept the message, so that our checksum can find it | Empty |
| After a kill | Cut the file there, so that 11 messages were left, and its last sequence went back | Empty |

So it gives no evidence, and in these trials it dropped copies only as it started. That looks like an old disk, which the next survey refills.
The expected failure never gives the third server its copy, so it asks for an alarm in the very state in which `test_missed_writes.py` forbids one. No design passes both.

**Why it stays open.** A record of each write's acknowledgements would be a new stored format, for one alarm about a copy that is mended anyway.
