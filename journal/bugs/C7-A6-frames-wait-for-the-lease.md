# C7, A6: Frames are withheld though the gateway has them

State: open

**How it showed.** A gateway that hears and is not heard, or has one node left, stops within 1 s. It had a signal in time for 97% of the frames that
then waited. Most other late frames wait behind earlier ones that are being fetched, as gap-free order requires.

**Cause.** Only two keepers can renew the lease, which bounds what a takeover repeats.

**Fix.** Not yet built, since it needs B13's first: such frames reach no keeper, so without the archive they would all be exposed. The archive's
answer could then renew the lease. But a successor that cannot read the archive could no longer be sure of any frontier. So the leader must announce
beforehand that it may rely on the archive, and a successor that heard that, and has no whole archive, must use a plain link.
A leader that its standby hears, and no node does, also keeps the room.

**Test.** The expected failure `tests/gateway/test_failover.py::test_no_frame_is_withheld_while_the_gateway_hears_a_microphone_and_the_archive`.

**Cost.** None so far.
