# AX2: A proxy that was cut off gave its readers the next meeting's captions

State: fixed

Found by: a tester of access

**How it showed.** One of two proxies lost the gateway and the archive. The last meeting's attendees, the room's screen and a revoked token then read
the next client's private meeting there.

**Cause.** The proxy asked whether it was in touch only when a request began. Its recogniser read on from the other proxy, and a line was tied to a
meeting only by its time.

**Fix.** Each message to each reader needs [clearance](../clearance.md). While the proxy is unsure it sends nothing, and then a snapshot. A line also
waits until its stream's take is known to be of the meeting, which covers the first 3 s of a cut.

**Test.** `tests/proxy/test_cut_off_readers.py`, and `tests/proxy/test_who_sees_a_meeting.py`.

**Cost.** A proxy that hears nobody for 3 s shows no captions, and its pages reconnect after 7 s. The venue's own secret is not held back.
