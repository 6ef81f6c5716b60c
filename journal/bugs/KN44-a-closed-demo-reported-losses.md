# KN44: After a close, the demo's report counted the rest as lost

State: fixed

Found by: a reading of the journal, at 7da82d50

**How it showed.** The report of a demo that somebody had ended named broken promises.

**Cause.** The checker compares the streams with all that the simulated talkers say.

**Fix.** A demo that was muted or closed says so, and has no report.
The other lead was not reproduced: a closed meeting was deleted once its close was confirmed, and the answer still had `confirmed`. Before that, the warning is true.

**Cost.** There are no figures for the part before the stop. `micmesh check` still judges the whole run.

**Test.** `tests/lab/test_stopped_demo.py`
