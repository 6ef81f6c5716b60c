# LM3: An export and a page each transcribed the same meeting

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** Two processes of 1.7 GB each read an uncaptioned meeting.

**Cause.** The export's child and the proxy's library knew nothing of each other.

**Fix.** The export of a closed meeting waits for the library's one job, and then finds its lines stored.

**Test.** `tests/proxy/test_one_transcription.py`

**Cost.** Two proxies can still each do it. While the final recogniser is away, its provisional lines are not stored, so the export reads again.
