# RX1: RTP multicast left by the wrong network

State: fixed

Found by: trying other people's reports on f19b7a90

**How it showed.** On a machine with an audio and an office network, all of 13,548 packets left by the office, unencrypted. With no default route the error blamed `--to`.

**Cause.** A group goes by the default route.

**Fix.** `--interface` chooses. Without it, a route for that group or the only network does, and otherwise the command refuses. It prints the interface. An option alone would have left the leak as the default.

**Test.** `tests/outputs/test_rtp_networks.py`

**Cost.** Whoever relied on the default route, on a machine with several networks, must name it.
