# L11: Breaches with no known cause

State: closed, not reproduced

Found by: the review of 0b20f5c, as a lead; which part of it was not recorded.

**How it showed.** With no fault: (1) an echoing hall had an `order_degraded`; (2) the checker placed a frame of one node 300 ms late, so after its
own arrival; (3) a `seminar` had a `labels_single_node`. Under faults: (4) 9 of 13 audit rooms on virtual time had `saved_out_of_order`; (5) in audits
825003 and 840003 a degraded frame matched its node by only 9.8 and 9.2 dB.

**Cause.** (1) The checker: the frame is a quiet one between a filtered frame and silence, and the same run passes since [G9](G9-false-alarms-of-the-checker.md).
(2) The checker: with a knock planted 300 ms after a stream's only sound, its rough search placed that sound 290 ms late. The room itself was not kept.
(4) The rig: after a takeover the gateway's core says `saved` of rescued frames in the order in which keepers bring them. The live API's cursor puts
those in order, but `VirtualClient` takes them straight from the core. `benchmarks.stubbed_audit` has the real cursor, and is the rig for that promise.

(3) and (5) were runs of real processes whose records are gone, so **those three frames cannot be traced**. (3) fits G9's knock, and (5) fits [G7](G7-a-click-in-an-early-copy.md)
or [G3](G3-A13-clocks-kept-their-errors.md). So their kind was hunted instead. The hall with other voices, and five tidy rooms, one of each kind (6400 to 6402, 6406 and 6407), had no such frame. In twelve of the audit's rooms under faults, on virtual time, none of 32,118 frames of one node
matched by under 10 dB, and one by under 12. (6) That one, at 10.6 dB, was the system's, by a cause newer than those audits: after every node's reboot, spooled frames are cut anew, and a quiet one had got the coding noise of the onset that followed it.

**Fix.** For (2), a match must stand out from its neighbouring lags too ([changed-checks.md](../changed-checks.md)). For (6), a spooled frame is coded finely enough for the frame before it.
Note that `micmesh check` looks for a lone coded frame within 4 ms only, so where clocks are further apart it says `order_degraded` for what is a jump.

**Never reproduced:** (3) and (5). Nothing shows that a fix reached them, and no test can show them until they come again, so they are off the list of open bugs. `micmesh day` now keeps a run with such a breach. (2) was reproduced by planting a knock, and not in its own room.

**Test.** `tests/check/test_beside_a_knock.py::test_a_streams_only_sound_is_not_placed_at_a_knock_300_ms_later`,
`tests/node/test_member.py::test_spooled_sound_that_is_cut_anew_just_before_an_onset_is_still_its_microphones`.

**Cost.** A spooled onset takes up to 1,160 bytes, and not 320.
