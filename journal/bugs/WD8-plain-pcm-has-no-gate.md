# WD8: Plain PCM has other voices between its talker's turns

State: open

Found by: a reader of the documents

**How it showed.** Since `--rests silent` went, 3 to 5 dB more leaks in between turns. The upgrade step is to mute frames by `active`, and plain PCM has neither that nor a gate.

**Cause.** The leak is the price of fewer misses of 1 dB. Only the clear signal, the outputs and the exports are gated.

**Left to try.** Gate plain PCM as the outputs are.

**Test.** `tests/gateway/test_open_bugs_of_the_process.py::test_plain_pcm_is_silent_while_its_talker_is` is an expected failure.
