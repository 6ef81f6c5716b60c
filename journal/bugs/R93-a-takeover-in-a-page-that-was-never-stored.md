# R93: A successor's frames were stored, and its takeover was not

State: fixed

Found by: [the check of the promises](../promise-checks.md#seed-910002-at-e52198d8), as a breach of P46.

**How it showed.** A client resumed over five quick kills of the gateway, and got a successor's frames 9 s before their takeover.

**Cause.** That run's record is gone, so this is a cause that gives the same symptom, and is not proved to be that run's. Nineteen seeded stories of five quick kills, with real gateways and feeds, did not show it.
A request is stored a page at a time. A frame is filed by its capture and a link by its publication, so after an outage a successor's first frames are stored before its link.
A gateway that died between the two pages left frames with no link. A client that read them before the next gateway had told the link again got them first. [C4](C4-frames-before-their-link.md) and [N402](N402-an-old-takeover-came-after-its-frames.md) only made readers look further for a link.

**Fix.** The takeover is also stored in the segment that has its successor's first frame. No reader can then have one without the other. The stored format is the same.

**Test.** `tests/gateway/test_torn_requests.py`.
