# E7: A recording that was there twice ruined `micmesh separate`

State: partly fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** Three talkers' gains fell from 14, 9 and 13 dB to -9, 1 and -5, and it exited with 0.

**Cause.** Copies were looked for only among the channels of one file. The noise that copies share passes for a talker.

**Fix.** `offline/redundancy.py`. The command leaves a copy out, and the library refuses it. An exact copy or a mix is explained by the other tracks down to its noise.
A coded copy is known by having no echoes that its original lacks: one delay explains as much of the pair as any filter can, however much noise the codec added.
In 13 rooms, that share was 0.986 or more for Opus at 12 kbit/s, AAC at 24 and MP3 at 32. Of 195 real pairs it was 0.955 in one and 0.911 in another, both with one talker in a very dry room, and under 0.87 in the rest.
It needs no other pairs to compare with, so it works among two recordings.

The first fix asked how much of the pair one delay explains. Opus at 12 kbit/s left 0.81 to 0.92, as two real microphones do in a dry room, so it passed.

**Open:** Opus at 6 kbit/s had 0.90 to 0.99, and a copy that keeps only each sample's sign 0.86 to 1.00. Of those 26 copies, 15 pass the limit of 0.975. A limit that fell with the codec's noise, as far as 0.9, let only 4 pass, but took three real microphones of 28 in two dry rooms for copies. With `in_step=True`, only copies that are in step are found.

An earlier attempt to find the codec's own traces failed, on 180 real pairs and 108 copies from 18 rooms. Opus at 12 kbit/s left no band limit, and the codecs that do leave one do so on a real second microphone too.
In the quietest sixth of each bin, its copies had a coherence of 0.42 to 0.58, and their levels a correlation of 0.41 to 0.54. Real pairs in a dry, quiet room had up to 0.57 and 0.68.

**Test.** `tests/offline/test_library.py::test_a_recording_that_is_given_twice_is_refused`, and the other tests of copies there and in `test_folder.py`.
The expected failure is `test_library.py::test_a_copy_through_the_coarsest_codec_is_refused_among_two_recordings`.

**Cost.** Two microphones that almost touch, or that hear one talker with no echo at all, can be taken for copies.
