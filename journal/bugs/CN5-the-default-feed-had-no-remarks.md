# CN5: The default feed of `micmesh rtp` never played a nameless remark

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** Three guests each said a word. `mix` had all three, and the default feed none. `talker-10001` was refused as a source.

**Cause.** The default was channels 1 to 8, and only a talker with a live stream gets a channel. For the same reason the feed lacked anybody on channels 9 to 16, where talkers land after a few mutes.

**Fix.** The source `others` has whatever the other sources of its output lack. It takes the place of `channel-8` in the default, so that talker stays where they were. A talker's number may have five digits.

A channel for each remark would use up the 16 within minutes. `mix` among the defaults would give a desk every talker twice.

**Test.** `tests/outputs/test_faults.py::test_the_default_sources_of_rtp_have_all_that_the_mix_has_once`.

**Cost.** A desk that takes channels 9 to 16 from a second `micmesh rtp` gets them twice, until the first names its eight channels.
