# YS3: A restart of `micmesh host` lost what a talker with no stream had just said

State: partly fixed

Found by: a tester of the fix of [UC7](UC7-a-hosts-restart-lost-its-devices-speech.md)

**How it showed.** A newcomer spoke in the last seconds before the host was stopped. Up to 5.5 s were in no stream, and the export called itself whole (4 of 4).

**Cause.** A remark waits about 6 s before it is fetched. The new gateway looked back only to the newest stored frame of any stream.

**Fix.** It also looks at the 8 s before that, which devices keep. The journal shows what streams had carried.
A first version fetched all 8 s a second time, since it read the journal by the slots of the old time base.

**Cost.** After a reboot of the whole room, the second look takes 8 s longer. After a power cut, a gap is named up to 8 s earlier. A gateway that has lost its journal can repeat those 8 s.

**Open.** If the gateway was over 8 s behind, the older part is left out wherever a stored stream spans it, though that may be another talker's. The export does not say so. To go by the journal there too was not tried, for lack of time.

**Rerun.** On a real host the newcomer's 6.5 s came, and nothing of the other talker came twice.

**Test.** The last two in `tests/gateway/test_sound_before_a_time_base.py`. The open case is a strict expected failure.
