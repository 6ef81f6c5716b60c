# CL10: Four smaller faults of names, searches and repeats

State: fixed

Found by: two testers of transcripts and clients, from reading, at 7da82d50 and 92963b18

**How it showed.** Two people of one name shared a turn in a transcript. `micmesh captions` named a line by its stream, and not its voice. `meeting search` took `whole` from its last page alone. A repeated order to transcribe again acted twice.

**Cause.** Each was an oversight.

**Fix.** The second of a name gets `+2`, as their file does. The command uses `voice`, the search needs every page whole, and the order's key is noted.

**Cost.** None.

**Test.** The last of `tests/archive/test_corrected_exports.py`, and the last three of `tests/proxy/test_crossing_transcripts.py`.
