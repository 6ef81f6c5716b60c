# I2: A stale standby switched the microphones on after a confirmed close

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** The standby's radio was out during a close. Later the nodes rebooted while the leader and the proxy were
off. They listened for 26 s, which were saved, sent to clients and never erased.

**Cause.** A gateway repeated an overheard order to listen for ever. The proxy forgot a stop once it was confirmed.

**Fix.** A gateway switches nodes on only within 3 s of the proxy's own, dated order. Otherwise it only says what it holds,
and a node that knows of a later stop answers with that. While a room is stopped, the proxy looks for later frames in the
gateway's reports and in the archive, and erases what it finds.

**Test.**
`tests/node/test_muting.py::test_a_gateway_passes_on_any_stop_but_no_order_to_listen_that_it_overheard_or_only_remembers`,
`tests/proxy/test_missed_mutes.py::test_what_a_gateway_saves_after_a_confirmed_close_is_erased_though_none_answers_again` and
`tests/field/test_site_mutes.py::test_a_standby_that_missed_a_confirmed_close_switches_no_microphone_on`.

**Cost.** A node that boots while the proxy is down, or cut off from both gateways, stays silent until it is back. The proxy
reads each stopped room's summary from the archive every 30 s, and more often just after the stop; that load was not
measured.
