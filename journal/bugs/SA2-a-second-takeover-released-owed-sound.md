# SA2: A second takeover let the nodes delete sound that nobody had fetched

State: fixed

Found by: a tester of saving, with real processes.

**How it showed.** Both gateways were away for 30 s, and then everything lost power. The standby came up before the archive, and was restarted once. History had none of those 30 s, though every node had had them on its disk.

**Cause.** A leader that had not read the archive told the nodes to keep their sound only if it had inherited no announcement. The second term inherited one from the first, which knew nothing.

**Fix.** No leader releases any sound until it has read the archive itself. Passing the doubt on in each announcement would release sound sooner, but needs a new field and gains nothing: while the archive is away, open streams hold the sound anyway.

**Cost.** After a takeover with the archive away, nodes write their sound to disk even in a room where nobody talks.

**Test.** `tests/gateway/test_power_cuts.py::test_nodes_keep_an_outages_sound_until_a_leader_has_read_the_archive`.
