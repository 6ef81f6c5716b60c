# US6: The manual's gateway does not start on a new machine

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** It exited with 2: "cannot write /var/lib/micmesh/aspen.key".

**Cause.** The gateway does not make its key's folder, as the other parts do. The systemd unit hides that.

**Left to try.** Make the folder.

**Test.** `tests/test_open_bugs_of_commands.py::test_a_gateway_makes_the_folder_of_its_key` is an expected failure.
