# O121: A gateway that had restarted in a split did not fetch a talker who began on the other side

State: fixed

Found by: [the explorer](../explorer.md), with lasting seed 796183 at 7ca1e0c2.

**How it showed.** The room was split, and then every node and the gateway rebooted. When the split healed 35 s later, the other side's stream began only at the present. The explorer saw 2.2 s missing.
With a talker whom only that side hears, 36 s were in no stream.

**Cause.** A stream that is over 30 s old was fetched from its birth only if its reference had been heard, and had then gone out of range. This gateway had never heard it.

**Fix.** A node that is first heard over 5 s after the others counts as out of range until then.

**Test.** `tests/gateway/test_outages.py::test_a_gateway_that_restarted_in_a_split_fetches_a_talker_among_nodes_that_it_had_never_heard`.

**Cost.** Where both sides heard one talker, their speech can be in both sides' streams, as after any long split.
