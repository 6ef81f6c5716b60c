# N116, N118: After a restore, the successor of an erased talker's stream was served

State: fixed

Found by: a tester of N46's fix.

**How it showed.** A talker was erased while the gateway was dead, and the folder was restored from before that. Their first stream was in doubt. The one in which the gateway then fetched the outage was served: 241 frames.

**Cause.** A new stream of the same plan id inherited an erasure, but not a suspicion. The watch for nameless streams went only by erasures too.

**Fix.** Both go by suspicions as well. As with any doubt, the other streams of those moments are served until a person has decided.

**Test.** `tests/proxy/test_destroying.py::test_an_erased_talkers_stream_that_is_fetched_after_a_restore_is_withheld`.

**Cost.** Such a stream needs a verdict of its own.

**N118** is the same with no restore, after an erasure in an outage that named no stream. The same tester found it, and its story passes with this fix.
