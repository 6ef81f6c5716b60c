# US6: The manual's gateway does not start on a new machine

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** It exited with 2: "cannot write /var/lib/micmesh/aspen.key".

**Cause.** The gateway does not make its key's folder, as the other parts do. The systemd unit hides that.

**Left to try.** Make the folder.

**Test.** None yet.
