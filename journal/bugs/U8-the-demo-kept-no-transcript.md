# U8: The demo kept no transcript

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** In `micmesh demo`, a correction was refused, a search found nothing and exited with 0, and a meeting that had been captioned was recognised again for its page, and once more for its export.

**Cause.** Its archive had no store.

**Fix.** The demo's scenario gives it one.

**Test.** `tests/test_commands.py::test_the_demos_archive_has_a_store_for_its_transcripts`.

**Cost.** Three more Python processes. A scenario without `archive_hot_s` still has no store.
