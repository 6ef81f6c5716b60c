# G9: The checker failed frames that were right

State: fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** Frames that matched their microphones by 20 to 36 dB were called `order_degraded` or `labels_single_node`.

**Cause.** A filtered neighbour's want of rumble rang into the frame. And a knock just after a quiet frame misled the search for its time.

**Fix.** A frame is measured alone wherever a run of one node's frames stops, and is looked for by normalised correlation. A frame that is so moved is
held to the stream's continuity. [changed-checks.md](../changed-checks.md) has the review.

**Test.** `tests/check/test_beside_a_knock.py`

**Cost.** Of 510 wrong frames that were planted beside a knock 50 dB louder, it catches 463 where it caught 478. There the old checker also failed
right frames.
