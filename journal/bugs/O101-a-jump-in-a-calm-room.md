# O101: A stream jumped once in a room with no fault

State: closed, not reproduced

Found by: the real day of the release, played by a developer.

**How it showed.** `micmesh check` found one `order_jump` in reception 900199, at 0e2a5134. The other 99 rooms had none.

**Cause.** It has not been traced to the system or to the checker. The run was not kept, and that seed is played only once. Its timeline was kept, and has three marks for its four breaches.
Two muted misses fit the one at 11 s. So the jump is in talker 2's filtered speech at 71.7 s, or at 112.7 s, where a few filtered frames of an interjection of talker 5's give way to fallbacks. The other is a miss of the filter.

**Fix.** None. An attempt to reproduce it failed. The guess was that the filter lags a microphone that is moved, and that a fallback then shows the lag. Eight rooms of a minute (seeds 9000 to 9003, and 9010 to 9013)
had 10 to 30 moves a minute, many interjections and 10 to 15% loss. None had a jump. The largest step between neighbouring frames of one reference was 2.4 samples, and the limit is about 4.
With no record and no second case, it is off the list of open bugs, which does not say that it is mended. `micmesh day` now keeps every run that breaks a promise other than that of 1 dB, so the next can be traced.

**Test.** None of the jump. `tests/lab/test_day.py::test_a_run_that_breaks_a_promise_is_kept`

**Cost.** None so far.
