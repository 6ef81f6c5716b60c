# YS3: A restart of `micmesh host` lost what a talker with no stream had just said

State: fixed

Found by: a tester of the fix of [UC7](UC7-a-hosts-restart-lost-its-devices-speech.md)

**How it showed.** A newcomer spoke in the last seconds before the host was stopped. Up to 5.5 s were in no stream, and the export called itself whole (4 of 4).

**Cause.** A remark waits about 6 s before it is fetched. The new gateway looked back only to the newest stored frame of any stream.

**A first fix.** It also looks at the 8 s before that, which devices keep. The journal shows what streams had carried.
A first version fetched all 8 s a second time, since it read the journal by the slots of the old time base.

That left out the older part if the gateway was over 8 s behind, wherever a stored stream spanned it, though that might be another talker's. On a real host it brought the newcomer's 6.5 s, and nothing came twice.

**Fix.** A successor no longer works out where to look. It looks at all of the listening that [is not stored as settled](../one-reconciler.md), and reads from the archive what streams had carried.

**Cost.** The room's facts change every 4 s while it listens. After a power cut, a gap is named up to 10 s earlier.

**Test.** The last two in `tests/gateway/test_sound_before_a_time_base.py`, and `tests/gateway/test_kills_in_an_outage.py`.
