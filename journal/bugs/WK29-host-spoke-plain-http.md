# WK29: `micmesh host` took the owner's token over plain HTTP

State: fixed

Found by: a reading of the documents, and then a tester of access, at 7da82d50

**How it showed.** Its link was `http://`, and another machine got in with it.

**Cause.** TLS needed a certificate from the operator.

**Fix.** The host makes one. Staff on other machines get only TLS. Connections from loopback stay plain, so the commands' default address works, and so does the attendees' port, so that no attendee meets a warning.
Serving staff only on loopback was rejected: a host with no screen could not be used, and QR codes are made from the page's address.

**Cost.** A browser warns once, and a program on another machine needs `staff.pem`. The certificate names the host's address at its start.

**The other servers.** `door`, `gateway` and `archive-server` still spoke plainly unless they were given a certificate, and a client took an address with no scheme for `http://`.
Now a server refuses to start like that, or to reach another machine so, unless it is given `--no-tls`, and such an address means `https://`. Certificates of their own making were rejected: nobody could have checked them.
A venue that had none needs them, or that option. `tests/test_no_plain_text.py` shows it.

**Test.** `tests/field/test_guide.py::test_with_no_option_another_machine_gets_in_only_under_tls`

**Rerun.** The tester's script no longer showed it, on real processes.

**Rerun at 172e52c4.** With the tester's script unchanged, plain HTTP from another machine got no answer.
