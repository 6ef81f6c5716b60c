# XO1: An unplugged microphone's folder kept a deleted meeting

State: fixed

Also: XK6

Found by: a tester of the operator's tools, on real processes

**How it showed.** Under `micmesh host`, two microphones were unplugged after a meeting, and revoked. The meeting was deleted, and their folders still had its 710 frames, beside the key.

**Cause.** Only a running member of the room hears of an erasure.

**Fix.** The host empties the folder of a node that does not run, once that node is revoked or the archive has all that was said before it stopped. A node that learns that it is revoked or moved empties its own disk.
Running the node with no microphone was weighed. It would hide the alarm for a missing microphone.
A folder stays while its node is a member and the gateway cannot vouch for the archive, as when every microphone is unplugged, or on a machine with `--join`. That node is then shown as missing, and erases when it is back, as any node that is off does.

**Cost.** What a revoked or moved node had not handed over is gone, even if it is approved again.

**Test.** `tests/field/test_leftovers.py`
