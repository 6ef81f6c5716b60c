# E7: A recording that was there twice ruined `micmesh separate`

State: partly fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** Three talkers' gains fell from 14, 9 and 13 dB to -9, 1 and -5, and it exited with 0.

**Cause.** Copies were looked for only among the channels of one file. The noise that copies share passes for a talker.

**Fix.** Alignment refuses two recordings whose coherence is over 0.8, or more in a room where most pairs are so alike, as far as 0.97. It also refuses two whose loudest tenth, in each bin, is explained by one delay:
a codec spares those moments, and a room's echoes do not. In four rooms, copies that were coarsely rounded, or had been through Opus at 20 kbit/s or MP3 or AAC at 24, scored 0.95 or more. Real pairs had at most 0.62,
or 0.88 with one talker in a dry, quiet room. That limit rises from 0.8 with what most pairs have. It first stopped at 0.94, which refused one talker with no echo, so such a pair must now stand out. With `in_step=True`, or among the channels of one file, only exact copies are found, as before.
**Open:** Opus at 12 kbit/s leaves 0.83 to 0.89, which is what two real microphones have in that dry room. Such a copy passes there. Among only two recordings any lossy copy may pass, since two microphones in the open air are as alike. The coherence of pauses is no help: a codec replaces them.

An attempt to find the codec's own traces failed, on 180 real pairs and 108 copies from 18 rooms. Opus at 12 kbit/s left no band limit, and the codecs that do leave one do so on a real second microphone too.
In the quietest sixth of each bin, its copies had a coherence of 0.42 to 0.58, and their levels a correlation of 0.41 to 0.54. Real pairs in a dry, quiet room had up to 0.57 and 0.68.

**Test.** `tests/offline/test_library.py::test_a_recording_that_is_given_twice_is_refused`, and the two after it.
The expected failure is `::test_a_copy_through_the_coarsest_codec_is_refused_among_two_recordings`.

**Cost.** Two microphones that almost touch might be refused; two of one node had 0.57.
