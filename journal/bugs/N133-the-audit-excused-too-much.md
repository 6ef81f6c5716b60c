# N133: The audit excused a stream with no takeover, which the promise does not

State: fixed

Found by: a tester of N6's fix.

**How it showed.** A planted stream filtered one talker for 1.2 s, carried another by fallback for 7 s, and then muted that one in mid-turn. By the promise it has 28 misses, and the audit reported none.

**Cause.** [N6](N6-a-stream-with-no-takeover-judged-by-its-fallbacks.md) gave every stream the excuse that the promise gives only to streams that takeovers join.

**Fix.** Only those have it again. Any other answers for the talker in all its sound, and for the one in its filtered frames.

**Test.** The case `no takeover, carries the other by fallback, and then mutes them` of `tests/audit/test_planted_successors.py`.

**Cost.** A stream whose long fallback rightly carried a neighbour has misses again, as N6's 39 were. They count towards [A7](A7-the-1-db-promise-is-missed.md).
