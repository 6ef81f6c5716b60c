# UO1: Renewing self-signed certificates stopped saving, or mutes

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** New certificates were added to `trusted.pem`, and put in place as the manual says. Nothing was saved after the second archive server's restart. After a gateway's renewal, a mute got 503.

**Cause.** Each process read `SSL_CERT_FILE` once.

**Fix.** Every client's context reads that file again when it has changed (`names.Authorities`). A certificate that is taken out of it is still trusted until a restart.

**Cost.** A `stat` for each TLS connection.

**Test.** `tests/proxy/test_connections_out.py::test_a_certificate_that_is_added_to_the_trusted_file_needs_no_restart`
