# XO1: An unplugged microphone's folder kept a deleted meeting

State: fixed

Also: XK6

Found by: a tester of the operator's tools, on real processes

**How it showed.** Under `micmesh host`, two microphones were unplugged after a meeting, and revoked. The meeting was deleted, and their folders still had its 710 frames, beside the key.

**Cause.** Only a running member of the room hears of an erasure.

**Fix.** A node that learns that it is revoked or moved empties its own disk, and the host does it for one that does not run.
An unplugged microphone that is still a member is shown as missing, and erases when it is back, as any node that is off does. Emptying its folder too [lost frames](YP6-unplugged-keepers-were-emptied.md).
Running it with no microphone was weighed, and would hide that alarm.

**Cost.** What a revoked or moved node had not handed over is gone, even if it is approved again.

**Test.** `tests/field/test_leftovers.py`
