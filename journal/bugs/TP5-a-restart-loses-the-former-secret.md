# TP5: A restart just after a change of the secret lost titles, and revived a link

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** A proxy whose folder was behind got a new secret, and restarted before it had reached another holder. A revoked screen link worked again, and a later meeting had no title.

**Cause.** The first start overwrote the former key, though notes under it were yet to come.

**Fix.** The folder keeps former keys until the proxy has been in step with every gateway and a sure archive, and has stored what it sealed anew.

**Cost.** While a gateway stays off, the former key stays in the folder. **Format:** `orders/key` may hold several keys.

**Test.** `tests/proxy/test_changed_secret.py::test_a_proxy_that_restarts_before_it_has_caught_up_still_reads_what_the_old_secret_sealed`.
