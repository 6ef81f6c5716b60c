# O363: A line in a proxy's memory outlived the room's retention

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md), as the remainder of [U9](U9-a-transcript-missed-an-export-and-a-retention.md).

**How it showed.** A transcript that had lately been read was served for up to a minute after its sound had grown older than the room's retention.
In a meeting that lasted longer than that retention, the caption feed kept such lines until their sound was destroyed.

**Cause.** Both are renewed when a fact changes. The date withholds sound with no new fact.

**Fix.** The verdict says until which date it holds, and a transcript is read again after that. The feed follows the room's clock, and drops lines up to a twentieth of the retention early.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_line_in_a_proxys_memory_goes_as_soon_as_it_is_older_than_the_rooms_retention`, and the one after it.
