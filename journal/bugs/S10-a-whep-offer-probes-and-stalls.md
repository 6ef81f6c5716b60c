# S10: A WHEP offer could make the host probe any address, or hold up all of a room's outputs

State: fixed

Found by: [an attack on the fixes](../attacks.md#access-floods-and-outputs) of access, floods and outputs.

**How it showed.** With an `audio` token, a candidate on an offer's last line, or after a bare carriage return, made the encoder send to that address.
An offer that listed one codec 500 times held the encoder's loop for 2.2 s.

**Cause.** Candidates were cut out by another rule for lines than aiortc's. Its work grows faster than an offer's length.

**Fix.** An offer is split as aiortc splits it. It may have 512 lines, 96 codecs and 128 words in a line. Chromium's, with video, has 201 lines and 42 codecs.
The slowest offer that was then found takes 0.05 s.

**Test.** `tests/outputs/test_whep_offers.py::test_no_offer_makes_this_host_probe_an_address`, `test_an_offer_that_would_hold_up_every_listener_for_seconds_is_refused`

**Cost.** A longer offer gets 400.
