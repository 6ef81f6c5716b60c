# KN18: Sound that no node had written goes when they all reboot

State: open

Found by: a reader of the documents.

**How it showed.** The gateway dies, and 4 s later every node reboots. Those 4 s are in no stream. None of it had been published or called saved.

**Cause.** Nodes write their own sound only once saving is 6 s behind.

**Next.** No fix has been tried. Nodes could always write it, sealed. The last 2 s would still go, and every disk would always have sound on it, which the documents now rule out.

**Test.** `tests/gateway/test_remarks.py::test_a_short_outage_of_the_gateway_is_fetched_though_every_node_reboots_in_it` is an expected failure.
