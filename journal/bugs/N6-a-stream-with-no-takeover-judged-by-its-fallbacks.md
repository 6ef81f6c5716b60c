# N6: The audit gave a stream with no takeover to the wrong talker, by its fallbacks

State: fixed

Found by: the independent check of the promises, in seed 870001.

**How it showed.** 39 of a run's 46 misses of the 1 dB promise were in one stream. Its filtered frames carried talker 0, and over half of its sound was a rightful fallback with mostly talker 2, in whose turns the misses lay.
That run's sound is gone, so it was not judged again.

**Cause.** The rule of [F1](F1-a-successor-judged-by-its-fallbacks.md) held only for streams that a takeover joins.

**Fix.** The audit takes any other stream as a chain of one, so it answers for its filtered talker too. It was also excused from the first, which is [undone](N133-the-audit-excused-too-much.md): such misses count again. `micmesh check` is unchanged. This changes a count and not the system, and `never_worse_by_all_sound` has the old one.

**Test.** The cases `no takeover` of `tests/audit/test_planted_successors.py`. One was a miss that passed.

**Cost.** As F1's.
