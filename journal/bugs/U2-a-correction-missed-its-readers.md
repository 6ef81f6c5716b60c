# U2: A correction did not reach an open meeting's readers

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** Staff took a line out at a proxy that had no readers. Those of another proxy kept it, and so did every new reader there.

**Cause.** A correction was passed on once, and only by a proxy that was itself following the captions.

**Fix.** Each proxy with readers follows the stored transcript: it reads the corrections whenever the meeting's stamp changes. Proxies no longer send each other corrections.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_correction_at_a_proxy_with_no_readers_reaches_those_of_another_and_so_does_its_undoing`.

**Cost.** Each correction makes those proxies read the hours that their readers have. Another proxy's readers get it once the ledger has reached that proxy, and not at once.
