# L6: A stranger could be approved, take new nodes, or race for a port

State: partly fixed

Found by: the review of 0b20f5c, as a lead from its part on security.

**How it showed.** By reading, and then by the tests. **Approve all** let in whoever waited. The nodes of `host --join` obeyed the first gateway to answer.
Another user who took a port of `micmesh host` while its server restarted was sent a secret.

**Cause.** Each trusted whoever came first.

**Fix.** Many nodes are approved by pasting the fingerprints that they printed, and one by confirming its fingerprint. New nodes of a joining host
need `--trust`. The host holds the ports of the gateway and the proxy for as long as it runs, so that only its own user can listen there. NATS
cannot share a port, so the archive speaks TLS, with a certificate that follows from its token.
At first the closed connections of an older version kept the host from holding its ports, for a minute after an upgrade.

**Open:** another user of the machine can keep an archive server from restarting, by sitting on its port. No fix is possible within a program. The host could hold that port and pass its connections on,
but the server would still need a port, and so does each connection to it. In a trial another user bound every free port. NATS could then not start even on a port of its own choosing, and nothing could connect
to the one that was held. Only the machine's own rules can keep such a user out.
Such a user can also pose as the pages while `micmesh host` is not running and has no `--tls-cert`, which no program can prevent while it does not
run.

The systemd units may now use ports under 1024, which the machine keeps from other users. Their default ports are unchanged.

**Test.** `tests/trust/test_fleet_page.py::test_a_stranger_who_waits_is_not_approved_with_the_others`,
`tests/field/test_guide.py::test_new_microphones_do_not_join_without_a_gateway_to_trust`,
`tests/field/test_guide.py::test_another_user_who_races_for_a_port_while_its_server_restarts_is_sent_no_secret`,
`tests/field/test_guide.py::test_the_host_can_hold_a_port_that_an_earlier_server_has_just_left`
The expected failure is `tests/field/test_guide.py::test_another_user_cannot_take_the_port_of_an_archive_server_that_restarts`.

**Cost.** One more thing to copy each way. The cost of TLS to the archive was not measured.
