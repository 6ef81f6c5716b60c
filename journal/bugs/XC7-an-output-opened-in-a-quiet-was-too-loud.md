# XC7: An output that was opened in a long quiet was 11 to 15 dB too loud

State: fixed

Found by: a tester of the clients, on real processes

**How it showed.** `micmesh rtp` was started in a break. The next turns began at -8 to -12 dBFS, and took up to 7 s to come down.

**Cause.** UC6's fix went back to an earlier level, and a new output has none. It had learned the room's noise.

**Fix.** One rule replaces that memory. A frame that is 15 dB over the learned level is levelled by itself, and half a second of such frames starts the learning again.

**Cost.** A howl of over half a second can turn its talker down for about 5 s.

**Test.** `tests/outputs/test_mixer.py::test_nor_if_that_noise_is_the_first_that_an_output_hears`
