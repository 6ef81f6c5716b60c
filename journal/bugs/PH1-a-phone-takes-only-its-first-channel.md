# PH1: A phone's page took only the first channel

State: fixed

Found by: a tester of phones and files, at 7da82d50, by reading

**How it showed.** A Chromium whose microphone had a tone on the right channel sent silence, by both ways of capture.

**Cause.** The page read channel 0.

**Fix.** It sends the mean of all channels.

**Cost.** A lone channel of two is 6 dB fainter, which the bridge levels.

**Test.** `test_a_microphone_on_the_second_channel_is_heard`
