# N445: An export that was being made still had sound that `archive delete` had deleted

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** The download came 10 s after the command had returned. It had 348 of the deleted frames, and called itself whole.

**Cause.** The proxy withheld an export only for its own erasures, and never looked at the archive's tombstones.

**Fix.** While it makes and sends an export or a clip, it looks at them twice a second, and once more before the first byte. A new one in the span withholds it, or cuts it short.

**Test.** `tests/proxy/test_export.py::test_an_export_is_withheld_if_its_sound_is_deleted_from_the_archive_while_it_is_made`.

**Cost.** Two more looks at the archive for each clip. A download that is under way may go on for half a second.
