# FD1: An export called frames damaged that were never saved, and whose sound it had

State: partly fixed

Found by: a tester of [the stop](../breaking-twins-and-stops.md), once, on a real host.

**How it showed.** After a stop on a full disk, an export said "DAMAGED, and silent in the export".
It was repeated on virtual time: every disk is full, the archive takes nothing for 15 s, the nodes get room to write, and all is restarted. The export named 150 frames.
None of them had had a `saved`, and the export had the sound of all 150. With room on the gateway's disk, or with none on the nodes', it named no frame. That the real host's case was this one is a guess.

**Cause.** No disk had taken those frames, but some later ones of their stream survived. A hole that no order accounts for is taken for damage. The next gateway had fetched that sound again, into a linked stream.

**Fix.** A reading does not count a hole as missing if it lies between two frames, and another stream of the same plan id has all its sound. It says how many such frames there were.

**What is left.** History still has a `damaged` gap there, so `micmesh archive verify` exits with 1. The archive cannot tell such a hole from saved frames that it has lost.

**Test.** `tests/node/test_stopping.py::test_an_export_calls_no_frame_damaged_that_no_disk_took_and_whose_sound_it_has`, and `tests/archive/test_refetched.py`.

**Cost.** An export is `whole` if saved frames are lost and another stream has their sound, as a bare microphone. Only that sentence and `verify` then tell.
