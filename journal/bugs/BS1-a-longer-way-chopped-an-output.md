# BS1: An output whose way had grown longer was chopped for minutes

State: fixed

Found by: a tester of the late marks. It came with the client's own mark, and was never released.

**How it showed.** `micmesh rtp` read a room through a relay whose delay rose by 0.4 s and stayed so. From 8 s later, 3 of 29 seconds with speech matched those of a direct reader. At 8fe20517 all 29 did.
The rest was played as it came, with pauses and pitch periods left out.

**Cause.** The mixer never let a `late` frame set its clock back, since such a frame may be history. Now that the client marks what grew old on its way, every frame was `late`, until the marker had forgotten the quicker way at 1 ms a second.
A delay between gateway and proxy did the same before, by reading.

**Fix.** If late frames have all waited alike for the mixer's whole window of 4 s, it takes their wait for the way's. History comes faster than speech, so its waits are not alike. The same run then had 29 of 29.

**Test.** `tests/outputs/test_mixer.py::test_an_output_whose_way_has_grown_longer_for_good_is_soon_whole_again`.

**Cost.** None that was found.
