# A7: The 1 dB promise is missed

State: open

**How it showed.** In 1 frame of 370 to 730 with no fault, and in 2.4% under the audit's faults.

**Cause.** Part of it cannot be mended. Twins in two seats and one person who changes seats give the same microphone signals, so a stream that keeps the other twin out mutes
the mover. Most misses are not of that kind, but of [F1](F1-a-successor-judged-by-its-fallbacks.md), [F2](F2-a-head-in-doubt-muted.md), [F3](F3-an-unheard-double-stayed.md), [F4](F4-one-voice-becomes-two-people.md) and [F6](F6-a-passthrough-can-miss.md).

**Fix.** F2 and F3 are fixed. Next: F4 and F6, and then to trace each run of misses in a day's ten worst rooms.

**Test.** `tests/audit/test_changed_seats.py::test_the_same_recording_keeps_the_1_db_promise_as_twins_and_as_one_person_who_changes_seats` (an expected failure): one recording has 0 misses as twins, and 85 as one person.

**Cost.** [The paired rooms](../fixes.md) have what the fixes so far did.
