# UO9: A good certificate was given up for one that was not valid

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** An expired certificate, or one that was not valid yet, was copied over a gateway's. New connections failed.

**Cause.** Only the pair's loading was checked.

**Fix.** A renewed certificate is served only from when it is valid.

**Cost.** A server whose own date is far behind keeps its old certificate until a restart.

**Test.** `tests/proxy/test_connections_out.py::test_a_server_keeps_its_certificate_while_the_new_one_is_not_valid`
