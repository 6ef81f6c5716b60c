# N102: `archive retain` destroyed sound without `--yes` if only a silent server had it

State: fixed

Found by: a tester of N63's fix.

**How it showed.** One server had missed a meeting, another was wiped, and the third was off. A short retention was set with no question. When the third came back, all 312 frames were destroyed.

**Cause.** The command believed the two servers that answered.

**Fix.** While a silent server may have more than the others, any retention but `inf` needs `--yes`. That server may also know of a longer one.

**Test.** `tests/archive/test_wrong_clocks.py::test_no_retention_is_set_unasked_while_only_a_silent_server_may_have_old_sound`.

**Cost.** In that state a retention can be lengthened only to `inf` without `--yes`.
