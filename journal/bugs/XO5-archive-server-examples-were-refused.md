# XO5: Two examples of `archive-server --help` were refused

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** Both exited with 2, for want of TLS.

**Cause.** They were not changed when TLS became the default.

**Fix.** They have a certificate, and the examples of `upgrade` and `archive` have `tls://`.

**Cost.** None.

**Test.** `tests/test_no_plain_text.py::test_the_examples_of_an_archive_server_have_tls`
