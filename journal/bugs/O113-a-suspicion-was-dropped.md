# O113: A suspected stream was released because a silent server had its only copy

State: fixed

Found by: a developer, by reading.

**How it showed.** On virtual time, a stream was taken for an erased talker's while one server was silent, one had missed that stream and one was wiped. No doubt was raised, and it could be read when the silent server was back.

**Cause.** A suspicion is dropped if the archive has no such sound. The proxy believed two servers that were not sure of that time.

**Fix.** It waits until one that answers is sure, or all three answer. So does the check for sound by a clock that it has not read. Its other looks are repeated later.

**Test.** `tests/proxy/test_deleted_streams.py::test_a_suspected_stream_stays_withheld_while_only_a_silent_server_has_its_sound`.

**Cost.** Such an erasure waits while one server is off and both others have restarted, as exports do.
