# L11: Breaches with no known cause

State: partly fixed

**How it showed.** With no fault: (1) an echoing hall had an `order_degraded`; (2) the checker placed a frame of one node 300 ms late, so after its
own arrival; (3) a `seminar` had a `labels_single_node`. Under faults: (4) 9 of 13 audit rooms on virtual time had `saved_out_of_order`; (5) in audit
840003 a degraded frame matched its node by only 9.2 dB.

**Cause.** (1) The checker: the frame is a quiet one between a filtered frame and silence, and the same run passes since [G9](G9-false-alarms-of-the-checker.md).
(2) The checker: with a knock planted 300 ms after a stream's only sound, its rough search placed that sound 290 ms late. The room itself was not kept.
(4) The rig: after a takeover the gateway's core says `saved` of rescued frames in the order in which keepers bring them. The live API's cursor puts
those in order, but `VirtualClient` takes them straight from the core. With the faults of audit 830002 it showed in both rooms that were read. `benchmarks.stubbed_audit`
has the real cursor, and is the rig for that promise. (3) and (5) were runs of real processes whose records are gone, and are **not traced**. (3) fits
G9's knock. (5) fits [G7](G7-a-click-in-an-early-copy.md), or [G3](G3-A13-clocks-kept-their-errors.md), whose jumps that audit also had.

**Fix.** For (2), a match must stand out from its neighbouring lags too ([changed-checks.md](../changed-checks.md)). Left to try: keep the record of the
next such run. Note that `micmesh check` looks for a lone coded frame within 4 ms only, so where clocks are further apart it says `order_degraded` for what is a jump.

**Test.** `tests/check/test_beside_a_knock.py::test_a_streams_only_sound_is_not_placed_at_a_knock_300_ms_later`. (3) and (5) have none, since they cannot be shown again.

**Cost.** None.
