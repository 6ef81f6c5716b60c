# OR4, AC12: An erasure had no line in the access log, or one for another meeting

State: fixed

Found by: a tester of repeated requests and links, on real processes

**How it showed.** A proxy was killed 0.3 s into an erasure, which was carried out and never logged (OR4). A deletion of `latest` was logged under the
meeting before (AC12).

**Cause.** The line was written with the answer, and its meeting was resolved before the proxy had caught up.

**Fix.** A draft of the line is synced to `access.pending` first, and the next start adds what the log lacks, with status 499. So the log still has
one line for a change. The handler names the meeting that it acts on.

**Cost.** One sync for each change. A mute, an unmute and a close do not wait for it, and nothing waits for a full or stuck disk.

**Test.** `tests/proxy/test_unanswered_changes.py`.
