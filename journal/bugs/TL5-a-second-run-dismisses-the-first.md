# TL5: A second device with the same token dismisses the one that is working

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** The protocol says that while one run is reporting, another with the same token waits. A second `deploy/device.c` took the place within 30 s, and the first was dismissed and exited (3 of 3, with no loss of packets). With a token of its own, both stayed.

**Cause.** The order that tells a run to wait carries the present challenge, and `Receiver.take_report` takes any run that returns it. So the second wins as soon as two of its reports fall between two of the first's. `Device.order` checks that the first is still there, but `Table.take_report` does not.

**Fix.** Another run on another line is taken only once the present one has been silent for 2 s. A device that restarts and sends by UDP waits that long.

**Test.** `tests/phones/test_stated_rules.py::test_a_second_run_waits_while_the_first_reports`.

**Rerun.** The tester's script was not run again.
