# S57: One archive server under several names counted as several

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** `micmesh host --hosts 127.0.0.1,localhost,127.0.0.2` ran. With such names, frames were called saved that were on one disk. By reading, spreading an archive would then have removed its other two copies.
A name with a port was remembered, and stopped every later start. A certificate that lists a mailbox first ended `micmesh host` with a traceback.

**Cause.** Servers were told apart by their URLs. `--hosts` took colons, and the link took any kind of name from the certificate.

**Fix.** A connection is refused if another of the archive's URLs has reached the same server, which thus counts as down, with the usual alarm. `--hosts` refuses two names of this machine, and colons.
The link takes only a host's name or address.

**Test.** `tests/proxy/test_connections_out.py::test_an_archive_server_that_has_three_names_saves_nothing_as_if_it_were_three`,
`tests/field/test_guide.py::test_hosts_that_are_no_names_are_refused_and_not_remembered`, `::test_the_printed_link_names_no_mailbox_that_the_certificate_lists`.

**Cost.** None.
