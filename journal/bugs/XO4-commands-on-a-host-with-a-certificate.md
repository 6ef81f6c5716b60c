# XO4: On a host with a certificate, commands failed with a wrong explanation

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** `meeting mute` on the host said to check that micmesh was running, and the manual gave no `--url`.

**Cause.** That proxy speaks only TLS, and the default address is `http://`.

**Fix.** The message names the cause, and the manual gives the address. Taking plain requests on loopback was rejected: links that were made there would name a plain address, which phones cannot use. So the find's script, which gives no `--url`, still gets an error.

**Cost.** None.

**Test.** `tests/test_no_plain_text.py::test_a_client_that_speaks_plainly_to_a_proxy_with_a_certificate_is_told_so`
