# US6: The manual's gateway did not start on a new machine

State: fixed

Found by: a tester of a venue's day, on real processes

**How it showed.** It exited with 2: "cannot write /var/lib/micmesh/aspen.key".

**Cause.** The gateway did not make its key's folder, as the other parts do. The systemd unit hid that.

**Fix.** It makes that folder.

**Test.** `tests/test_gateways_folder.py`.
