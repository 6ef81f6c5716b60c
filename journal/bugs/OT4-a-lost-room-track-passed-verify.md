# OT4: A saved room track was lost, and `verify` passed

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** All three servers lost their last 20 s, and the gateway restarted. The streams came back from the keepers, and the track did not. `verify` and `scrub` exited with 0, and the export blamed the microphones.

**Cause.** The track's frames have no numbers, so no hole shows in them. Only the export asked the ledger when the room had listened.

**Fix.** `verify` and `scrub` ask the same function (`archive/lacks.py`), and name the span as damaged. The export says that the archive lacks it. **The loss itself remains:** the track has no keepers, and nodes let their recordings go once it is stored. It takes the loss of all three servers' disks and a restart within minutes.

**Cost.** A gap that a gateway has noted is listed, and does not fail `verify`: no repair could end that, and the manual has operators wait for a 0.

**Test.** `tests/archive/test_against_the_ledger.py`.
