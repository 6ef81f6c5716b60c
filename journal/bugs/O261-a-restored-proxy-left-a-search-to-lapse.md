# O261: A restored proxy left a search to lapse, and the room's clients were dropped

State: fixed

Found by: [Q10](Q10-a-waiting-erasure-leaves-the-voice.md)'s test, which had been eased to allow it.

**How it showed.** The proxy's folder was restored while an erasure waited for the archive. After 30 s the gateway dropped every client of the room, though a proxy was answering.

**Cause.** A proxy ended only the searches that it had begun since it started. The gateway could not tell such a proxy from one that is held up, and took both for the latter (N300).

**Fix.** The gateway reports each search that no proxy has repeated for 15 s. A proxy that does not have it ends it, after it has told of its own.

**Test.** `tests/proxy/test_old_folders.py::test_while_an_erasure_waits_no_client_hears_the_talker_in_anothers_stream`, as it was before N300.

**Cost.** One more field in the gateway's report. A proxy that has lost an erasure serves that span after 15 s, where it was 30 s and a reconnection.
