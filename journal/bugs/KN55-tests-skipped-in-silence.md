# KN55: CI skipped tests in silence

State: fixed

Found by: a reading of the tests, at 7da82d50

**How it showed.** Without root, Chromium, SeaweedFS or the models, tests skipped and CI passed.

**Cause.** Nothing counted the skips.

**Fix.** `.ci/run` installs what they need, prints each skip, and fails on any that `.ci/skips.txt` does not list with a reason.

**Cost.** A longer install. Most tests still use Moonshine.

**Test.** `tests/skips.py`
