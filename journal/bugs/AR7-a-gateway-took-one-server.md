# AR7: A gateway took a single server for its archive

State: fixed

Found by: a tester of the operator's tools

**How it showed.** `--archive` with one address was accepted, so one copy counted as stored.

**Cause.** Nothing counted the addresses.

**Fix.** A gateway or a proxy needs three, unless all are on its own machine, where three are no safer.

**Cost.** None.

**Test.** `tests/test_no_plain_text.py::test_a_gateway_needs_all_three_servers_of_an_archive_on_other_machines`
