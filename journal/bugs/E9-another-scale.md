# E9: `Pipeline` found nobody in 16-bit values held as floats

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** `push(pcm.astype(float))` gave no rows and no error.

**Cause.** A sketch's levels end at 31 dB over full scale.

**Fix.** Samples over 32, and `int64`, are a `ValueError` that says what to give.

**Test.** `tests/offline/test_library.py::test_the_pipeline_refuses_16_bit_values_of_another_type`

**Cost.** None.
