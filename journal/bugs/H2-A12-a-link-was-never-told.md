# H2, A12: A talker was recognised, and nobody was told

State: partly fixed

**How it showed.** Of 42 links, 19 were told 3 to 23 s late, and 5 never. In the audits, talkers had streams that no link joined.

**Cause.** Links travel in plans, and only a change of the groups made a plan.

**Fix.** A new link makes a plan.
**Open:** a talker whom the coordinator does not recognise still has unlinked streams, which is [F4](F4-one-voice-becomes-two-people.md). And a stream that began in the gateway's
absence is never linked if every node reboots before the gateway has heard its voiceprint, though its sound is fetched. Left to try: make a voiceprint from that sound.

**Test.** `tests/node/test_links.py::test_a_link_is_told_though_no_group_changes_afterwards`.
The expected failure is `tests/node/test_links.py::test_a_talker_who_was_found_in_the_gateways_absence_is_linked_though_the_nodes_reboot_as_it_returns`.

**Cost.** One more epoch for each link.
