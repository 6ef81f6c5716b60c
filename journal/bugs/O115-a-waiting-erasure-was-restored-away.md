# O115: Sound from after a missed close stayed, since its erasure was still waiting at a restore

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 92043 a gateway missed a close, and was replaced out of the proxy's reach. The power failed, and the folder was restored. The 160 frames from after the close were never erased or withheld.

**Cause.** Their erasure waited for the new gateway's clock, and only the folder had it. The restored folder found later orders in the register, and so left that stop alone.

**Fix.** The register has such a pause too, as it has those that [wait for a sign of the gateway](N163-hours-that-ran-out-with-no-witness.md). A folder that lacks it puts its sound in doubt.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_missed_close_whose_erasure_awaits_a_new_gateways_clock_is_withheld_after_a_restore`.

**Cost.** None.
