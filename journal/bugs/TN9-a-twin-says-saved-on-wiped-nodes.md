# TN9: A new twin's `saved` names a node that has been wiped

State: open

Also: KU16

Found by: the check of the promises (seed 751003), and a tester of the live path

**How it showed.** After two takeovers, the first `saved` of 18 and of 14 frames named a node that had been wiped 8 s before. The archive had those frames.

**Cause.** From reading. The leader stores a frame with its `saved`, and never hears the answer. A twin that joined later lacks that frame, so its client reads the archive. `LatelySaved.keepers_of` returns None for it, which means "history", and the old keepers go out.

**Left to try.** Hold back the archive's `saved` of every frame from an inherited frontier's `archived` on, which `ArchiveWriter.unsaved_from` has.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_new_twins_first_saved_of_a_frame_names_no_node_that_has_been_wiped` is an expected failure.
