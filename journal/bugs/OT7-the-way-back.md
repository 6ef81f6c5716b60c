# OT7: The way back to 0.4.1 needed more than the servers' folders

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** The changelog and the manual named only the three servers' folders. With those put back, the proxy of 0.4.1 did not start, and called its own folder damaged. With that folder put back too, it started.

**Cause.** The proxy's folder has the new fact `Settled`. The gateway sets its ledger aside for the same reason.

**Fix.** The manual also names the proxies' folders, and any store outside the servers' folders.

**Test.** None. It needs an installed 0.4.1. The tester's control, which put the proxy's folder back too, held.
