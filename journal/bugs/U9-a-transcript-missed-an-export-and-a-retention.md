# U9: The search missed a transcript that an export had made, and a kept one missed a new retention

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** A meeting that nobody had captioned was exported, and no search found its words. After `archive retain` had withheld a meeting's sound, a proxy served its lines for up to another minute.

**Cause.** The index and the transcripts in memory are renewed when a meeting's stamp changes, and neither event changed it.

**Fix.** A proxy's export changes the stamp, and the stamp has the meeting's retention and the room's.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_transcript_that_an_export_has_made_is_found_and_follows_the_rooms_retention_at_once`.

**Cost.** A change of the room's retention has each proxy index that room anew. A line in memory that simply grows older than the room's retention was [O363](O363-a-line-in-memory-outlived-its-retention.md).
