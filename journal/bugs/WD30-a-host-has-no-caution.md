# WD30: `micmesh host` has no `--caution`

State: open

Found by: a reader of the documents

**How it showed.** The known issues cure misses of 1 dB with a higher `--caution`. The host has no such option.

**Cause.** The host passes only some options on to its nodes, as in [WK55](WK55-a-host-could-not-give-its-cards-delay.md).

**Left to try.** Pass it on.

**Test.** `tests/test_open_bugs_of_commands.py::test_a_host_takes_the_caution_that_the_known_issues_advise` is an expected failure.
