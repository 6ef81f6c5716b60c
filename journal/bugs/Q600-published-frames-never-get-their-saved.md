# Q600: Some published frames never get their `saved` after three faults at once

State: open

Found by: `micmesh explore --lasting --seed 772014`, which also fails at b0bde145.

**How it showed.** The archive was paused, the gateway was cut off one way, and then it lost its disk. The explorer reports no catching up by 70 s.
The successor takes both streams over from frames 59 and 60, and is live. But the old streams' frames from 64 and 65 on, which a client got, never get their `saved`.

**Cause.** Not traced. Either a copy survives that is not rescued, or the explorer fails to excuse frames that the faults destroyed.

**Open:** no fix has been tried.

**Test.** The expected failure is `tests/lab/test_fuzz.py::test_frames_are_saved_though_an_unheard_gateway_loses_its_disk_while_the_archive_is_paused`.
