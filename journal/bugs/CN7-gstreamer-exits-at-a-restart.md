# CN7: The manual's GStreamer receiver exits when `micmesh rtp` restarts

State: open

Found by: a tester of the clients, on real processes

**How it showed.** After a restart with the same SDP file, the receiver exited with "not-linked", 2 times of 2. ffmpeg goes on.

**Cause.** `Packetiser` draws a new SSRC at each start, and `sdpdemux` cannot add a second source.

**Left to try.** Keep the SSRC in the SDP file (`a=ssrc`), or give a receiver that restarts.

**Test.** `tests/proxy/test_open_bugs_of_outputs.py::test_a_restarted_rtp_sender_is_the_same_source` is an expected failure.
