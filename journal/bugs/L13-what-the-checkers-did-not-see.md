# L13: The checkers were blind to lost speech and to splits

State: fixed

Found by: the review of 0b20f5c, as a lead; which part of it was not recorded.

**How it showed.** No checker asked for speech that reached no stream, or held a plain link to no gap. No scenario could put a gateway and nodes on
each side of a split. They excuse frames from the second after a fault, where the promise has only the second before.

**Cause.** They began from the frames that clients got, and a partition had victims of one kind.

**Fix.** The explorer asks for every 2 s in which a plan named a talker and a living node has the sound (`speech_missing`), and for every gap between
a talker's linked streams in one time base. A partition can be `with_gateway`, and `explore --splits` draws those. It asks for as many streams as there are talkers.
For real processes, `audit.strict` asks for missing speech (also from a rebooted node's disk), for gaps at plain links, and for the best microphone in fallbacks. `micmesh check` has none of those three, so `make audit` runs both.

None of the three checkers now excuses a frame from after the fault. They had gone on doing so if the archive failed then too. The mesh does lose such frames, and cannot help it: that is [X57](X57-live-frames-with-no-copy.md), which the excuse had partly hidden.
No schedule of the tests changed its verdict.

The lab still keeps the archive on both sides of a split or on neither, so the explorer draws no other such split.

**Test.** `tests/lab/test_fuzz.py::test_the_explorer_asks_for_speech_that_no_stream_leads_to`, `::test_the_explorer_is_not_content_with_another_talkers_stream`, `::test_a_random_split_breaks_no_promise`,
`::test_the_explorer_asks_for_the_sound_of_frames_that_faults_destroyed`, `::test_the_explorer_excuses_no_frame_from_after_a_gateway_was_cut_off`,
and `test_a_frame_from_just_after_a_fault_is_not_excused_though_the_archive_was_away` in `tests/check/test_takeovers.py` and `tests/audit/test_planted_takeovers.py`.

**Cost.** `run.json` has `with_gateway` for such a fault. `micmesh explore` can now fail a schedule for X57 that it used to pass.
