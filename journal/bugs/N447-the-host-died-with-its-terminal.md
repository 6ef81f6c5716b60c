# N447: `micmesh host` died when a part exited, if its terminal or its logs were gone

State: fixed

Found by: a tester of the operator's tools, with real processes

**How it showed.** The terminal was closed with no hang-up signal, or the logs were removed. Later one node exited, and the host took the whole room down.

**Cause.** Before it restarted a part it read that part's log and printed a line, and an error in either ended it.

**Fix.** Neither can end it. The folder of logs is made again, and a part whose log cannot be opened runs without one.

**Test.** `tests/test_host_restarts.py`.

**Cost.** None.
