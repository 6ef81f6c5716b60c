# N40: A deletion that was given again destroyed the next span too

State: fixed

Found by: a tester of the operator's tools

**How it showed.** `micmesh archive delete --start +0 --stop +8 --yes` was cut short, and given again as the guide says. The second took 248 saved frames that nobody had named, and exited with 0.

**Cause.** `+SECONDS` counts from the oldest frame that can be read, which the first tombstone had moved. An expiry between a dry run and `--yes` moves it too.

**Fix.** `delete --yes` takes only dates. It refuses `+SECONDS`, and says which dates those now stand for.

**Test.** `tests/archive/test_honest_commands.py::test_a_deletion_that_is_given_again_destroys_nothing_more`.

**Cost.** A script that deletes by `+SECONDS` exits with 2, and must give dates.
