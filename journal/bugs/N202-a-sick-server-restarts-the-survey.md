# N202: One server whose writes timed out kept a new gateway from rescuing frames

State: fixed

Found by: a tester, with real processes.

**How it showed.** Large packets to one server were dropped, and the gateway restarted. Ten of its predecessor's frames had no `saved` for all 100 s of the fault.

**Cause.** Rescues wait for a term's first survey of the recent pages. Each timeout and redial counted as that server's return, and began the survey again.

**Fix.** A term's first survey gets through the recent pages before a return begins another.

**Test.** `tests/archive/test_sick_servers.py`.

**Cost.** Each recent page that the sick server lacks still costs one timeout, so rescues wait for up to about half a minute.
