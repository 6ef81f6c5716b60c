# X70: The audit looked for a stand-in's frame in the wrong place

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-860001-at-57b24ba), with seed 860001.

**How it showed.** In [seed 860001](../promise-checks.md#seed-860001-at-57b24ba), a degraded frame in a jam matched its node by only 9.4 dB (P11).

**Cause.** The checker. Node 0 stood in for node 6 for two frames, and the audit could place neither by its own sound. So it put them where node 6's frames implied, and looked 2 samples to either side.
The frame is node 0's recording by 19.7 dB, 4 samples from there. That is 0.25 ms, where a seam may be 1 ms.

**Fix.** A frame that only its neighbours place is looked for within 14 samples. It must still match by 10 dB.

**Test.** `tests/audit/test_planted_breaches.py::test_a_stand_in_that_only_its_neighbours_place_may_be_off_by_less_than_a_seam`.

**Cost.** Such a frame may now be under 1 ms out of place, as any other may.
