# OP3: A variable in the environment overruled `--store`

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, all sound went to that service. Without it, `delete --all` exited with 0 and the sound stayed.

**Cause.** obstore reads every `AWS_` variable, and that one wins over its `endpoint` argument.

**Fix.** obstore sees only the credentials and the region. Another service also lacks [the store's id](OP1-a-server-did-not-know-its-store.md).

**Cost.** No other `AWS_` variable has any effect.

**Test.** `tests/archive/test_store_identity.py::test_no_variable_sends_a_buckets_requests_elsewhere`
