# L13: The checkers were blind to lost speech and to splits

State: partly fixed

Found by: the review of 0b20f5c, as a lead; which part of it was not recorded.

**How it showed.** No checker asked for speech that reached no stream, or held a plain link to no gap. No scenario could put a gateway and nodes on
each side of a split. They excuse frames from the second after a fault, where the promise has only the second before.

**Cause.** They began from the frames that clients got, and a partition had victims of one kind.

**Fix.** The explorer asks for every 2 s in which a plan named a talker and a living node has the sound (`speech_missing`), and for every gap between
a talker's linked streams in one time base. A partition can be `with_gateway`, and `explore --splits` draws those. It asks for as many streams as there are talkers. Left: `speech_missing`
does not count a rebooted node's disk. `micmesh check` has neither check. The archive is on both sides of a split or on
neither. No checker fails a run of poor fallbacks. Each of those is left to try. The second after a fault is now excused only if the archive has a fault then too: a gateway cannot
know at once that it is cut off, and has nowhere else to put those frames.

**Test.** `tests/lab/test_fuzz.py::test_the_explorer_asks_for_speech_that_no_stream_leads_to`, `::test_the_explorer_is_not_content_with_another_talkers_stream`, `::test_a_random_split_breaks_no_promise`,
`::test_the_explorer_asks_for_the_sound_of_frames_that_faults_destroyed`, `::test_the_explorer_excuses_no_frame_from_after_a_gateway_was_cut_off`,
and its expected failure with no archive.

**Cost.** `run.json` has `with_gateway` for such a fault.
